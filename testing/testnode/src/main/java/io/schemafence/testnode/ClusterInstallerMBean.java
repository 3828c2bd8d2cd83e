package io.schemafence.testnode;

import java.util.List;
import java.util.Map;

/** Bulk set-up operations. The two installations replace all cluster metadata, so nothing else may change it meanwhile. */
public interface ClusterInstallerMBean {
    /**
     * Registers the nodes as joined, with node IDs from 2 in list order, and gives system_auth three replicas. Each endpoint is
     * {@code address:storagePort}.
     */
    void installRing(List<String> endpoints, List<Integer> cqlPorts, List<String> racks, List<List<Long>> tokens);

    /** Creates each keyspace with its {@code CREATE TABLE} statements in one log entry. */
    void installSchema(Map<String, List<String>> statementsByKeyspace, int replicationFactor);

    /** Flushes all user tables, then compacts the smallest ones until the node has at most {@code maxSstableCount} SSTables. */
    void flushAndCompact(int maxSstableCount);

    /** Adds one SSTable to a table of the benchmark's layout. Each row is its key, sequence number and payload seed. */
    void installSstable(String qualifiedName, int streamId, int payloadBytes, List<long[]> rows);

    /** Returns the ranges of {@code keyspace} that this node replicates. Each is an exclusive and an inclusive token. */
    List<long[]> listReplicatedRanges(String keyspace);

    /** Applies statements to this node's replicas only. Each is a query and its values, with a byte array for a blob. */
    void executeLocally(List<Object[]> statements);

    long getEpoch();
}
