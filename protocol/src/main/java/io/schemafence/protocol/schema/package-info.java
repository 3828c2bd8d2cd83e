/** The schema calls of a restore, and the mark on a table that a restore is filling. */
@NullMarked
package io.schemafence.protocol.schema;

import org.jspecify.annotations.NullMarked;
