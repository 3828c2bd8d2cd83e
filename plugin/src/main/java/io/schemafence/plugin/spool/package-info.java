/** Temporary files that hold captured memtables until they are stored. */
@NullMarked
package io.schemafence.plugin.spool;

import org.jspecify.annotations.NullMarked;
