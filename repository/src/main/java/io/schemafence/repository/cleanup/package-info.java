/** Deletes the objects that no backup can reference again. */
@NullMarked
package io.schemafence.repository.cleanup;

import org.jspecify.annotations.NullMarked;
