/** A single-threaded event loop with timers, on which one thread drives every node of a backup. */
@NullMarked
package io.schemafence.manager.eventloop;

import org.jspecify.annotations.NullMarked;
