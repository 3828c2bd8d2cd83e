/** The calls from an agent to the plugin in its node, over a Unix socket. */
@NullMarked
package io.schemafence.protocol.plugin;

import org.jspecify.annotations.NullMarked;
