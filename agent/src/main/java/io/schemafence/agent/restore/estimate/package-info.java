/** Predicts the outcome of a restore on one node without staging it. */
@NullMarked
package io.schemafence.agent.restore.estimate;

import org.jspecify.annotations.NullMarked;
