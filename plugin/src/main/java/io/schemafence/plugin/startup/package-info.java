/** What the plugin does while Cassandra starts, if it was loaded with {@code -javaagent}. */
@NullMarked
package io.schemafence.plugin.startup;

import org.jspecify.annotations.NullMarked;
