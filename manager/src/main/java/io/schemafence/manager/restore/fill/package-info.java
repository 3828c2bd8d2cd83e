/** Finishes, on nodes that return, what a restore could not do while they were unreachable. */
@NullMarked
package io.schemafence.manager.restore.fill;

import org.jspecify.annotations.NullMarked;
