/** Captures the writes that are not yet in SSTables. */
@NullMarked
package io.schemafence.plugin.memtable;

import org.jspecify.annotations.NullMarked;
