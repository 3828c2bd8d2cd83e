/** Decides which backups expire, and expires them. */
@NullMarked
package io.schemafence.repository.retention;

import org.jspecify.annotations.NullMarked;
