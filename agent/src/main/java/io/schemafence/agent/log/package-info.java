/** Stores the node's log in the repository, as runs. */
@NullMarked
package io.schemafence.agent.log;

import org.jspecify.annotations.NullMarked;
