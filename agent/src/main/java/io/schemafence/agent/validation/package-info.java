/** Checks the files on which a restore depends, outside Cassandra's process and in bounded memory. */
@NullMarked
package io.schemafence.agent.validation;

import org.jspecify.annotations.NullMarked;
