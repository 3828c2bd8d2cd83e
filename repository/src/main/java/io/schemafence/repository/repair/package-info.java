/** Finds and repairs damage to a repository's metadata. */
@NullMarked
package io.schemafence.repository.repair;

import org.jspecify.annotations.NullMarked;
