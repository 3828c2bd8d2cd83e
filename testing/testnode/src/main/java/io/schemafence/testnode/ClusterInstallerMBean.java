package io.schemafence.testnode;

import java.util.List;
import java.util.Map;

/** Bulk set-up operations. The two installations replace all cluster metadata, so nothing else may change it meanwhile. */
public interface ClusterInstallerMBean {
    /** Registers the nodes as joined, with node IDs from 2 in list order. Each endpoint is {@code address:storagePort}. */
    void installRing(List<String> endpoints, List<Integer> cqlPorts, List<String> racks, List<List<Long>> tokens);

    /** Creates each keyspace with its {@code CREATE TABLE} statements in one log entry. */
    void installSchema(Map<String, List<String>> statementsByKeyspace, int replicationFactor);

    /** Flushes all user tables, then compacts the smallest ones until the node has at most {@code maxSstableCount} SSTables. */
    void flushAndCompact(int maxSstableCount);

    /** Adds one SSTable to a table of the benchmark's layout. Each row is its key, sequence number and payload seed. */
    void installSstable(String qualifiedName, int streamId, int payloadBytes, List<long[]> rows);

    long getEpoch();
}
