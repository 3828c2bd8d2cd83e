package io.schemafence.testkit.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of cluster.json. A process ID is null if the process is not running. */
public record ClusterDescription(String cassandraClasspath, List<NodeEntry> nodes, List<ManagerEntry> managers) {
    /** One Cassandra node and its agent. */
    public record NodeEntry(
            String address,
            int cqlPort,
            int jmxPort,
            boolean cmsMember,
            String dataDirectory,
            @Nullable Long cassandraPid,
            @Nullable Long agentPid) {}

    /** One manager. */
    public record ManagerEntry(String url, @Nullable Long pid) {}
}
