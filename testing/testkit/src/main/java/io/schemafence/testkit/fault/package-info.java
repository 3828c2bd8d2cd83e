/** Injects faults into a local cluster under load, and checks the promises against what clients saw. */
@NullMarked
package io.schemafence.testkit.fault;

import org.jspecify.annotations.NullMarked;
