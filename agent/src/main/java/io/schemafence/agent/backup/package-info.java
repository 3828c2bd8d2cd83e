/** The backup calls of the agent, and the life cycle of a snapshot attempt. */
@NullMarked
package io.schemafence.agent.backup;

import org.jspecify.annotations.NullMarked;
