/** Connections to the agents, and discovery of the cluster's members through them. */
@NullMarked
package io.schemafence.manager.cluster;

import org.jspecify.annotations.NullMarked;
