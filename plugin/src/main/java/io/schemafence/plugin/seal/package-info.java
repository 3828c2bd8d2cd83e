/** Carries the log and the generations over a restart of Cassandra or a replacement of the plugin. */
@NullMarked
package io.schemafence.plugin.seal;

import org.jspecify.annotations.NullMarked;
