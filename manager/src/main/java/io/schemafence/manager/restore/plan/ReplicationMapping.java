package io.schemafence.manager.restore.plan;

import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.RingNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Derives the replication of a keyspace that a restore creates. */
final class ReplicationMapping {
    private static final String CLASS = "class";
    private static final String NETWORK_TOPOLOGY = "org.apache.cassandra.locator.NetworkTopologyStrategy";

    private ReplicationMapping() {}

    static Map<String, String> mapReplication(KeyspaceDefinition source, RestoreRequest request) {
        if (request.replication().isEmpty()) {
            return renameDatacenters(source, request.datacenters());
        }
        Map<String, String> replication = new TreeMap<>(Map.of(CLASS, NETWORK_TOPOLOGY));
        request.replication().forEach((datacenter, factor) -> replication.put(datacenter, factor.toString()));
        return replication;
    }

    static Map<String, String> renameDatacenters(KeyspaceDefinition source, Map<String, String> datacenters) {
        if (!NETWORK_TOPOLOGY.equals(source.getReplicationMap().get(CLASS))) {
            return source.getReplicationMap();
        }
        Map<String, String> replication = new TreeMap<>();
        source.getReplicationMap().forEach((key, value) -> {
            if (!value.equals("0")) {
                replication.put(datacenters.getOrDefault(key, key), value);
            }
        });
        return replication;
    }

    /** Refuses a rename onto a datacenter that keeps its name, because one of the two factors would be discarded. */
    static void checkRenamesAreDistinct(KeyspaceDefinition source, RestoreRequest request, Findings findings) {
        if (!request.replication().isEmpty()) {
            return;
        }
        Map<String, String> factors = renameDatacenters(source, Map.of());
        request.datacenters().forEach((from, to) -> {
            if (factors.containsKey(from)
                    && factors.containsKey(to)
                    && !request.datacenters().containsKey(to)
                    && !Objects.equals(factors.get(from), factors.get(to))) {
                findings.addProblem("--datacenter " + from + "=" + to + " gives keyspace " + source.getName()
                        + " two replication factors in " + to + "; pass --replication " + to + "=FACTOR");
            }
        });
    }

    static void checkDatacenters(KeyspaceDefinition keyspace, List<RingNode> nodes, Findings findings) {
        if (!NETWORK_TOPOLOGY.equals(keyspace.getReplicationMap().get(CLASS))) {
            return;
        }
        List<String> datacenters =
                nodes.stream().map(RingNode::getDatacenter).distinct().sorted().toList();
        keyspace.getReplicationMap().keySet().stream()
                .filter(key -> !key.equals(CLASS) && !datacenters.contains(key))
                .forEach(datacenter -> findings.addProblem("Keyspaces would be replicated to datacenter " + datacenter
                        + ", but the target has only " + datacenters + "; pass --datacenter " + datacenter
                        + "=NAME or --replication NAME=FACTOR"));
    }
}
