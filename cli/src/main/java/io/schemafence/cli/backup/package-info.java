/** Commands that take, list, inspect and read backups. */
@NullMarked
package io.schemafence.cli.backup;

import org.jspecify.annotations.NullMarked;
