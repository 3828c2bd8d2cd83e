/** What all commands share: global options, exit codes and error reports. */
@NullMarked
package io.schemafence.cli.command;

import org.jspecify.annotations.NullMarked;
