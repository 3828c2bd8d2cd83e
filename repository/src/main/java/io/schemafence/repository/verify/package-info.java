/** Checks that the objects of a backup exist and hold the right bytes. */
@NullMarked
package io.schemafence.repository.verify;

import org.jspecify.annotations.NullMarked;
