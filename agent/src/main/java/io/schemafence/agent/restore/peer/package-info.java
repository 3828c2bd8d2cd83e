/** Moves the fragments of a restore between the agents of the target cluster. */
@NullMarked
package io.schemafence.agent.restore.peer;

import org.jspecify.annotations.NullMarked;
