/** Reads and changes the target's schema and grants. */
@NullMarked
package io.schemafence.manager.restore.schema;

import org.jspecify.annotations.NullMarked;
