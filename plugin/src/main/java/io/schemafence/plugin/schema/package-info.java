/** Converts Cassandra's schema to the stored form. */
@NullMarked
package io.schemafence.plugin.schema;

import org.jspecify.annotations.NullMarked;
