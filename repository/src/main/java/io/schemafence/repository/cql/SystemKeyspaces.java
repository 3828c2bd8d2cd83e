package io.schemafence.repository.cql;

import java.util.Set;

/** Cassandra's own replicated keyspaces. A user keyspace's name may also start with {@code system_}. */
public final class SystemKeyspaces {
    public static final String AUTH = "system_auth";

    private static final Set<String> NAMES =
            Set.of(AUTH, "system_cluster_metadata", "system_distributed", "system_traces");

    private SystemKeyspaces() {}

    public static boolean contains(String keyspace) {
        return NAMES.contains(keyspace);
    }
}
