package io.schemafence.testkit.bench;

import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.datastax.oss.driver.internal.core.metadata.token.Murmur3Token;
import com.datastax.oss.driver.internal.core.metadata.token.Murmur3TokenFactory;
import com.google.common.collect.Iterators;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.dataset.Dataset;
import io.schemafence.testkit.dataset.RowClient;
import io.schemafence.testkit.dataset.RowStream;
import io.schemafence.testkit.dataset.RowWrite;
import io.schemafence.testkit.dataset.StreamPrefix;
import io.schemafence.testkit.process.Installation;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Configures benchmark nodes with the shortcuts of the {@code testnode} jar, and calls them. */
public final class TestNodes {
    /** Leaves room for one flush of 3,000 tables below a limit of 20,000 descriptors. */
    private static final int MAX_SSTABLE_COUNT = 4200;

    private static final int INSTALLED_SSTABLES_PER_TABLE = 3;
    private static final int LOCAL_BATCH_BYTES = 4 << 20;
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

    /** Adds production JVM flags and Cassandra's default thread pools. */
    @CanIgnoreReturnValue
    public static NodeSettings.Builder configureFullSizeNode(
            NodeSettings.Builder node, String heap, GarbageCollector collector) {
        return node.addJvmFlags("-Xms" + heap, "-XX:+AlwaysPreTouch")
                .addJvmFlags(collector.getFlags().toArray(String[]::new))
                .putYaml("concurrent_reads", 32)
                .putYaml("concurrent_writes", 32)
                .putYaml("native_transport_max_threads", 128)
                .putYaml("compaction_throughput", "16MiB/s")
                .putYaml("trickle_fsync", true);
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

    /**
     * Applies the writes of {@code rows} that {@code node} replicates, except counter increments. They pass through its commit
     * log and memtables, but through no coordinator and no network.
     */
    public static void writeLocalRows(CassandraNode node, StreamPrefix rows) {
        RangeSet<Long> ranges = TreeRangeSet.create();
        for (Object range : (List<?>) node.getJmx()
                .invoke(INSTALLER, "listReplicatedRanges", Dataset.getKeyspaceName(0))
                .orElseThrow()) {
            ranges.add(Range.openClosed(((long[]) range)[0], ((long[]) range)[1]));
        }
        RowStream stream = rows.stream();
        Iterator<Object[]> statements = LongStream.range(0, rows.rowCount())
                .filter(sequence -> !stream.isIncrement(sequence)
                        && ranges.contains(computeToken(stream.getKey(stream.getRowNumber(sequence)))))
                .mapToObj(sequence -> toSerializable(RowWrite.of(stream, sequence)))
                .iterator();
        Iterators.partition(statements, LOCAL_BATCH_BYTES / stream.getPayloadBytes() + 1)
                .forEachRemaining(batch -> node.getJmx().invoke(INSTALLER, "executeLocally", new ArrayList<>(batch)));
    }

    private static long computeToken(long key) {
        return ((Murmur3Token) new Murmur3TokenFactory().hash(ByteBuffer.wrap(Longs.toByteArray(key)))).getValue();
    }

    private static Object[] toSerializable(RowWrite write) {
        return Stream.concat(Stream.of(write.query()), write.values().stream())
                .map(value -> value instanceof ByteBuffer buffer ? ByteUtils.getArray(buffer) : value)
                .toArray();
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
