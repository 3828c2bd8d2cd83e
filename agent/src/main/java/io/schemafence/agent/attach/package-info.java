/** Finds the node's process and loads the plugin into it. */
@NullMarked
package io.schemafence.agent.attach;

import org.jspecify.annotations.NullMarked;
