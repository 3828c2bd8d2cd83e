/** Runs Cassandra nodes, agents and managers as separate processes. */
@NullMarked
package io.schemafence.testkit.cluster;

import org.jspecify.annotations.NullMarked;
