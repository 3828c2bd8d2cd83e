/** Finds, before a restore starts, how much each node loads, whether that fits, and which data path it takes. */
@NullMarked
package io.schemafence.manager.restore.estimate;

import org.jspecify.annotations.NullMarked;
