/** The {@code bench} command. */
@NullMarked
package io.schemafence.tools.bench;

import org.jspecify.annotations.NullMarked;
