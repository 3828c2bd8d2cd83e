/** Takes hundreds of real backups in a row, to show that their cost stays flat. */
@NullMarked
package io.schemafence.testkit.history;

import org.jspecify.annotations.NullMarked;
