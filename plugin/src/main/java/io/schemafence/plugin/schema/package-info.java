/** Converts Cassandra's schema to the stored form, and applies a restore's schema changes. */
@NullMarked
package io.schemafence.plugin.schema;

import org.jspecify.annotations.NullMarked;
