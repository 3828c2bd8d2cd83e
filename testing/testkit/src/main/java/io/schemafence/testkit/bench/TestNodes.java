package io.schemafence.testkit.bench;

import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.dataset.Dataset;
import io.schemafence.testkit.dataset.RowClient;
import io.schemafence.testkit.dataset.RowStream;
import io.schemafence.testkit.dataset.StreamPrefix;
import io.schemafence.testkit.process.Installation;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Configures benchmark nodes with the shortcuts of the {@code testnode} jar, and calls them. */
public final class TestNodes {
    /** Leaves room for one flush of 3,000 tables below a limit of 20,000 descriptors. */
    private static final int MAX_SSTABLE_COUNT = 4200;

    private static final int INSTALLED_SSTABLES_PER_TABLE = 3;
    private static final String INSTALLER = "io.schemafence:type=ClusterInstaller";

    private TestNodes() {}

    public static NodeSettings.Builder configureNode(NodeSettings.Builder node) {
        // Each thread that updates table metrics allocates 12 MB of counters at 9,000 tables.
        return node.addClasspath(Installation.getCurrent().getClasspath("testnode"))
                .addJvmFlags(
                        "-da",
                        "-Dorg.apache.cassandra.mbean_registration_class=io.schemafence.testnode.TestNodeMBeanWrapper",
                        "-Dcassandra.dehr_stripe_count=1",
                        "-Dcassandra.size_recorder_interval=0")
                .putYaml("concurrent_reads", 8)
                .putYaml("concurrent_writes", 8)
                .putYaml("native_transport_max_threads", 16)
                .putYaml("memtable_allocation_type", "unslabbed_heap_buffers");
    }

    public static void installRing(CassandraNode seed, List<NodeSettings> otherNodes, List<List<Long>> tokens) {
        seed.getJmx()
                .invoke(
                        INSTALLER,
                        "installRing",
                        otherNodes.stream()
                                .map(node -> node.address() + ":" + node.ports().storage())
                                .toList(),
                        otherNodes.stream().map(node -> node.ports().cql()).toList(),
                        otherNodes.stream().map(NodeSettings::rack).toList(),
                        tokens);
    }

    public static void installSchema(CassandraNode node, Dataset dataset, int nodeCount) {
        node.getJmx().invoke(INSTALLER, "installSchema", dataset.createStatementsByKeyspace(), Math.min(3, nodeCount));
    }

    /** Adds {@code rows} to one node as overlapping SSTables, too few for each table to start a compaction. */
    static void installSstables(CassandraNode node, StreamPrefix rows) {
        RowStream stream = rows.stream();
        LongStream.range(0, rows.rowCount())
                .boxed()
                .collect(Collectors.groupingBy(
                        sequence ->
                                new Sstable(stream.getTableIndex(sequence), sequence % INSTALLED_SSTABLES_PER_TABLE),
                        Collectors.mapping(
                                sequence ->
                                        new long[] {stream.getKey(sequence), sequence, stream.getPayloadSeed(sequence)},
                                Collectors.toList())))
                .entrySet()
                .stream()
                .toList()
                .parallelStream()
                .forEach(sstable -> node.getJmx()
                        .invoke(
                                INSTALLER,
                                "installSstable",
                                Dataset.getQualifiedName(sstable.getKey().tableIndex()),
                                stream.getId(),
                                stream.getPayloadBytes(),
                                sstable.getValue()));
    }

    public static void flushAndCompact(CassandraNode node) {
        flushAndCompact(node, MAX_SSTABLE_COUNT);
    }

    public static void flushAndCompact(CassandraNode node, int maxSstableCount) {
        node.getJmx().invoke(INSTALLER, "flushAndCompact", maxSstableCount);
    }

    public static RowClient openClient(CassandraNode node) {
        return new RowClient(new InetSocketAddress(
                node.getAddress(), node.getSettings().ports().cql()));
    }

    private record Sstable(int tableIndex, long number) {}
}
