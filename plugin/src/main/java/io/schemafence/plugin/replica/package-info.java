/** Finds the token ranges whose data this node may lack although it replicates them. See docs/coverage.md. */
@NullMarked
package io.schemafence.plugin.replica;

import org.jspecify.annotations.NullMarked;
