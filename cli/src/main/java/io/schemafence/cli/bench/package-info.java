/** The {@code bench} command. */
@NullMarked
package io.schemafence.cli.bench;

import org.jspecify.annotations.NullMarked;
