/** Rings of hundreds of real nodes, on one machine or spread over many. */
@NullMarked
package io.schemafence.testkit.scale;

import org.jspecify.annotations.NullMarked;
