/** Client-side encryption, as a wrapper around any object store. */
@NullMarked
package io.schemafence.repository.encryption;

import org.jspecify.annotations.NullMarked;
