/** The local node's identity, state, directories and latency. */
@NullMarked
package io.schemafence.plugin.node;

import org.jspecify.annotations.NullMarked;
