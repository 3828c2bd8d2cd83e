/** Describes the node as the target of a restore, and imports the SSTables that the worker has built. */
@NullMarked
package io.schemafence.plugin.restore;

import org.jspecify.annotations.NullMarked;
