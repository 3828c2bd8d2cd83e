/** Validates and commits the schema changes of a restore, and reports on their results. */
@NullMarked
package io.schemafence.plugin.ddl;

import org.jspecify.annotations.NullMarked;
