/** Decides which target nodes need which token ranges, and whether a set of nodes is a quorum. No I/O. */
@NullMarked
package io.schemafence.manager.restore.ring;

import org.jspecify.annotations.NullMarked;
