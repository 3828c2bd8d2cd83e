/** Packs, the objects that hold file data, and checksummed reads of their byte ranges. */
@NullMarked
package io.schemafence.repository.pack;

import org.jspecify.annotations.NullMarked;
