package io.schemafence.repository.catalog;

/** Tells a {@link Catalog} for which cluster its process writes. */
@FunctionalInterface
public interface ClusterMatcher {
    /** Compares this process's cluster with {@code recorded}. It may call the nodes, and throws if it cannot decide. */
    ClusterMatch matchCluster(ClusterIdentity recorded);
}
