/** Pins a node's data under a lease. */
@NullMarked
package io.schemafence.plugin.snapshot;

import org.jspecify.annotations.NullMarked;
