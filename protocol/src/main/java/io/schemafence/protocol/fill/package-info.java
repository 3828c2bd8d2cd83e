/** The calls with which managers fill the replicas that a restore could not reach. */
@NullMarked
package io.schemafence.protocol.fill;

import org.jspecify.annotations.NullMarked;
