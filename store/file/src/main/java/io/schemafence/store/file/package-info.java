/** The object store in a directory. */
@NullMarked
package io.schemafence.store.file;

import org.jspecify.annotations.NullMarked;
