/** The agent process, which runs beside each Cassandra node. */
@NullMarked
package io.schemafence.agent;

import org.jspecify.annotations.NullMarked;
