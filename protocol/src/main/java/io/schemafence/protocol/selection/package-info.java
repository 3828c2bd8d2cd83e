/** Selects tables by include and exclude globs. */
@NullMarked
package io.schemafence.protocol.selection;

import org.jspecify.annotations.NullMarked;
