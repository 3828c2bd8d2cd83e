/** Retains the node's commit log, and reads its updates for the agent. */
@NullMarked
package io.schemafence.plugin.log;

import org.jspecify.annotations.NullMarked;
