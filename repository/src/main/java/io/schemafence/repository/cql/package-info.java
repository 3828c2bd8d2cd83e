/** Generates CQL statements and differences from structured schemas. */
@NullMarked
package io.schemafence.repository.cql;

import org.jspecify.annotations.NullMarked;
