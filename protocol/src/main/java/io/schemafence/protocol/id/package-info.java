/** Typed identifiers of backups, restores, snapshot attempts, tables, nodes and schema log positions. */
@NullMarked
package io.schemafence.protocol.id;

import org.jspecify.annotations.NullMarked;
