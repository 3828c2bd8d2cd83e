/** Builds SSTables from the saved files of a table's replicas, and imports them. */
@NullMarked
package io.schemafence.plugin.restore;

import org.jspecify.annotations.NullMarked;
