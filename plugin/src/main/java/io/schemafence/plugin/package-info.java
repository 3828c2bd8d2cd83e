/** The part of schemafence that runs inside the Cassandra process. */
@NullMarked
package io.schemafence.plugin;

import org.jspecify.annotations.NullMarked;
