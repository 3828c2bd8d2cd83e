/** Stores schemas as a shared base and a delta, and checks serialization headers against a schema. */
@NullMarked
package io.schemafence.repository.schema;

import org.jspecify.annotations.NullMarked;
