/** Decides which agent reads which saved node, and which tables the target's nodes exchange at a time. No I/O. */
@NullMarked
package io.schemafence.manager.restore.shuffle;

import org.jspecify.annotations.NullMarked;
