/** Shortens the start of a command. journal/cli-start-up.md gives each measure's gain. */
@NullMarked
package io.schemafence.cli.startup;

import org.jspecify.annotations.NullMarked;
