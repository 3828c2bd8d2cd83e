/** Compares restored clusters and command results with what clients recorded, using no product code. */
@NullMarked
package io.schemafence.testkit.checker;

import org.jspecify.annotations.NullMarked;
