/** The entry point of the schemafence command. */
@NullMarked
package io.schemafence.cli;

import org.jspecify.annotations.NullMarked;
