/** Benchmarks on one machine. Every timed backup is restored and checked. */
@NullMarked
package io.schemafence.testkit.bench;

import org.jspecify.annotations.NullMarked;
