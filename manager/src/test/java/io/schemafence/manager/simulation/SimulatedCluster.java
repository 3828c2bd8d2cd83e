package io.schemafence.manager.simulation;

import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableFinding;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.PlacementHistory;
import io.schemafence.protocol.plugin.ReplicaPlacement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A model of Cassandra: a metadata log that nodes follow with lag, and rows in token ranges that move between nodes. */
public final class SimulatedCluster {
    static final int NODE_COUNT = 5;

    private static final int TABLE_COUNT = 8;
    private static final String KEYSPACE = "shop";
    private static final List<Long> RANGE_BOUNDS = List.of(Long.MIN_VALUE, 0L, Long.MAX_VALUE);

    /** One log entry's result. {@code replicas} holds the node indexes of each range. */
    private record Metadata(List<TableDefinition> tables, List<List<Integer>> replicas) {}

    /** An acknowledged write. Its ID is its index in {@link #getRows}. */
    record Row(int rangeIndex, boolean isOnQuorum) {}

    /** The findings that every agent reports in a backup, by its ID. */
    final Map<String, List<TableFinding>> headerMismatches = new HashMap<>();

    private final Environment environment;
    private final List<SimulatedNode> nodes;
    private final List<Metadata> log = new ArrayList<>();
    private final List<Row> rows = new ArrayList<>();
    private boolean cmsAvailable = true;

    SimulatedCluster(Environment environment, int nodeCount) {
        this.environment = environment;
        nodes = IntStream.range(0, nodeCount)
                .mapToObj(index -> new SimulatedNode(environment, index))
                .toList();
        log.add(new Metadata(
                IntStream.range(0, TABLE_COUNT)
                        .mapToObj(SimulatedCluster::createTable)
                        .toList(),
                List.of(List.of(0, 1, 2), List.of(nodeCount - 3, nodeCount - 2, nodeCount - 1))));
    }

    public List<SimulatedNode> getNodes() {
        return nodes;
    }

    public long getEpoch() {
        return log.size();
    }

    public void setCmsAvailable(boolean available) {
        cmsAvailable = available;
    }

    /** Writes a row to between one and all of the running replicas of a random range. */
    public void writeRow() {
        int rangeIndex = environment.random.nextInt(RANGE_BOUNDS.size() - 1);
        List<SimulatedNode> recipients = getMetadata(getEpoch()).replicas().get(rangeIndex).stream()
                .map(nodes::get)
                .filter(node -> node.running && environment.random.nextInt(3) > 0)
                .toList();
        if (!recipients.isEmpty()) {
            for (SimulatedNode node : recipients) {
                node.epoch = getEpoch();
                node.rowIds.set(rows.size());
                node.commitLog.appendRow(rows.size());
            }
            rows.add(new Row(
                    rangeIndex, recipients.size() > getReplicas(rangeIndex).size() / 2));
        }
    }

    /** Adds a column to a random table. No node learns of it yet. */
    public void changeSchema() {
        Metadata current = getMetadata(getEpoch());
        List<TableDefinition> tables = new ArrayList<>(current.tables());
        int index = environment.random.nextInt(1 + environment.random.nextInt(TABLE_COUNT));
        tables.set(
                index,
                tables.get(index).toBuilder()
                        .addColumns(createColumn("c" + getEpoch(), ColumnKind.COLUMN_KIND_REGULAR))
                        .build());
        if (cmsAvailable) {
            log.add(new Metadata(tables, current.replicas()));
        }
    }

    /** Streams a range from one replica to another node. The old replica discards the range at once. */
    public void moveRange() {
        Metadata current = getMetadata(getEpoch());
        int rangeIndex = environment.random.nextInt(RANGE_BOUNDS.size() - 1);
        List<Integer> replicas = current.replicas().get(rangeIndex);
        SimulatedNode source = nodes.get(environment.selectAny(replicas).orElseThrow());
        SimulatedNode target = environment
                .selectAny(nodes.stream()
                        .filter(node -> !replicas.contains(node.index))
                        .toList())
                .orElseThrow();
        if (!cmsAvailable || !source.running || !target.running) {
            return;
        }
        List<List<Integer>> placement = new ArrayList<>(current.replicas());
        placement.set(
                rangeIndex,
                replicas.stream()
                        .map(index -> index == source.index ? target.index : index)
                        .toList());
        log.add(new Metadata(current.tables(), placement));
        for (int rowId : source.rowIds.stream()
                .filter(id -> rows.get(id).rangeIndex() == rangeIndex)
                .toArray()) {
            target.rowIds.set(rowId);
            source.rowIds.clear(rowId);
        }
        if (source.gapEpochsByRange.remove(rangeIndex) != null && environment.bug != PlantedBug.GAP_NOT_INHERITED) {
            target.gapEpochsByRange.put(rangeIndex, getEpoch());
        }
        source.epoch = getEpoch();
        target.epoch = getEpoch();
        target.commitLog.invalidateBases();
        environment.incrementCount("range movement");
    }

    /** Gives every range between one and four replicas, and streams nothing. No node learns of it yet. */
    public void changeReplication() {
        if (cmsAvailable) {
            changeReplication(1 + environment.random.nextInt(4));
        }
    }

    void changeReplication(int replicationFactor) {
        Metadata current = getMetadata(getEpoch());
        log.add(new Metadata(
                current.tables(),
                current.replicas().stream()
                        .map(replicas -> Stream.concat(
                                        replicas.stream(),
                                        IntStream.range(0, NODE_COUNT).boxed())
                                .distinct()
                                .limit(replicationFactor)
                                .toList())
                        .toList()));
        for (int rangeIndex = 0; rangeIndex < current.replicas().size(); rangeIndex++) {
            List<Integer> before = current.replicas().get(rangeIndex);
            for (SimulatedNode node : nodes) {
                if (!getReplicas(rangeIndex).contains(node)) {
                    node.rowIds.andNot(selectRows(rangeIndex));
                    node.epoch = before.contains(node.index) ? getEpoch() : node.epoch;
                } else if (!before.contains(node.index) || before.size() > replicationFactor) {
                    node.gapEpochsByRange.merge(rangeIndex, getEpoch(), Math::min);
                }
            }
        }
        environment.incrementCount("replication change");
    }

    /** Restarts a node with a disk that lacks the rows after a random one. */
    public void rollBackDisk(SimulatedNode node) {
        node.agent.restart();
        node.restartCount++;
        node.rowIds.clear(environment.random.nextInt(rows.size() + 1), rows.size());
        if (environment.bug != PlantedBug.DISK_LOSS_UNREPORTED) {
            IntStream.range(0, RANGE_BOUNDS.size() - 1)
                    .forEach(rangeIndex -> node.gapEpochsByRange.put(rangeIndex, 0L));
        }
        environment.incrementCount("disk rollback");
    }

    /** Makes the replicas of each range equal, if all of them are running. */
    public void repairRanges() {
        for (int rangeIndex = 0; rangeIndex < RANGE_BOUNDS.size() - 1; rangeIndex++) {
            if (getReplicas(rangeIndex).stream().allMatch(node -> node.running)) {
                BitSet rowIds = selectRows(rangeIndex);
                rowIds.and(getHeldRowIds());
                for (SimulatedNode node : getReplicas(rangeIndex)) {
                    node.rowIds.or(rowIds);
                    node.epoch = getEpoch();
                    node.gapEpochsByRange.remove(rangeIndex);
                }
                environment.incrementCount("repair");
            }
        }
    }

    /** Returns the rows that some node still has. */
    BitSet getHeldRowIds() {
        return nodes.stream().map(node -> node.rowIds).collect(BitSet::new, BitSet::or, BitSet::or);
    }

    static TokenRange getRange(int rangeIndex) {
        return TokenRanges.createRange(RANGE_BOUNDS.get(rangeIndex), RANGE_BOUNDS.get(rangeIndex + 1));
    }

    boolean isCmsAvailable() {
        return cmsAvailable;
    }

    List<Row> getRows() {
        return rows;
    }

    List<ClusterMember> getMembers() {
        return nodes.stream().map(SimulatedNode::describeMember).toList();
    }

    ClusterSchema getSchema(long epoch) {
        return ClusterSchema.newBuilder()
                .setEpoch(epoch)
                .addKeyspaces(KeyspaceDefinition.newBuilder().setName(KEYSPACE))
                .addAllTables(getMetadata(epoch).tables())
                .build();
    }

    PlacementHistory getPlacementHistory(long firstEpoch, long lastEpoch) {
        PlacementHistory.Builder history = PlacementHistory.newBuilder()
                .setComplete(true)
                .setUnchangedSinceEpoch(findLastPlacementChange(firstEpoch))
                .setLastMovementEpoch(findLastPlacementChange(lastEpoch));
        nodes.forEach(
                node -> history.addNodesBuilder().setHostId(node.getHostId().toBytes()));
        for (long epoch = firstEpoch; epoch <= lastEpoch; epoch++) {
            List<List<Integer>> replicas = getMetadata(epoch).replicas();
            if (epoch > firstEpoch && replicas.equals(getMetadata(epoch - 1).replicas())) {
                continue;
            }
            ReplicaPlacement.Builder placement = history.addPlacementsBuilder()
                    .setFirstEpoch(epoch)
                    .addKeyspaces(KEYSPACE)
                    .putReplicationFactors("", replicas.get(0).size());
            for (int index = 0; index < replicas.size(); index++) {
                placement
                        .addRangesBuilder()
                        .addAllNodeIndexes(replicas.get(index))
                        .getRangeBuilder()
                        .setStart(RANGE_BOUNDS.get(index))
                        .setEnd(RANGE_BOUNDS.get(index + 1));
            }
        }
        return history.build();
    }

    private List<SimulatedNode> getReplicas(int rangeIndex) {
        return getMetadata(getEpoch()).replicas().get(rangeIndex).stream()
                .map(nodes::get)
                .toList();
    }

    private BitSet selectRows(int rangeIndex) {
        return IntStream.range(0, rows.size())
                .filter(rowId -> rows.get(rowId).rangeIndex() == rangeIndex)
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    private long findLastPlacementChange(long maxEpoch) {
        long epoch = environment.bug == PlantedBug.LAGGING_GAP_REPORT_ACCEPTED ? 1 : maxEpoch;
        while (epoch > 1
                && getMetadata(epoch).replicas().equals(getMetadata(epoch - 1).replicas())) {
            epoch--;
        }
        return epoch;
    }

    private Metadata getMetadata(long epoch) {
        return log.get((int) epoch - 1);
    }

    private static TableDefinition createTable(int index) {
        return TableDefinition.newBuilder()
                .setId(new TableId(new UUID(1, index)).toBytes())
                .setKeyspace(KEYSPACE)
                .setName("table_" + index)
                .addColumns(createColumn("id", ColumnKind.COLUMN_KIND_PARTITION_KEY))
                .build();
    }

    private static ColumnDefinition createColumn(String name, ColumnKind kind) {
        return ColumnDefinition.newBuilder()
                .setName(name)
                .setKind(kind)
                .setType(DataType.newBuilder().setKind(DataType.Kind.NATIVE).setName("int"))
                .build();
    }
}
