package io.schemafence.manager.simulation;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.schemafence.protocol.fill.DescribeRingRequest;
import io.schemafence.protocol.fill.KeyspacePlacement;
import io.schemafence.protocol.fill.RingDescription;
import io.schemafence.protocol.format.TokenRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cluster into which a simulated restore loads one table. A row is a key, and key {@code k} is the only one in the
 * token range {@code (k, k + 1]}. A range movement streams at its start, and takes effect at its end.
 */
final class SimulatedTarget {
    final List<Integer> keys;

    final Environment environment;
    final PlantedRestoreBug bug;
    final TargetTable table;
    final List<TargetNode> allNodes = new ArrayList<>();
    /** The restored keys that no client has deleted. */
    final Set<Integer> expectedKeys = new TreeSet<>();

    boolean delaysNextDrop;
    int maxHeldBatchCount;

    private List<TargetNode> ring;
    private List<TargetNode> futureRing;
    private int replicationFactor = 3;
    private int acknowledgedWriteCount;
    private int savedWriteCount = -1;
    private boolean diskLost;
    private boolean filledByOtherRestore;

    SimulatedTarget(Environment environment, PlantedRestoreBug bug, boolean tableExists) {
        this(environment, bug, tableExists, 3 + environment.random.nextInt(3), 12);
    }

    SimulatedTarget(Environment environment, PlantedRestoreBug bug, boolean tableExists, int nodeCount, int keyCount) {
        keys = IntStream.range(0, keyCount).boxed().toList();
        expectedKeys.addAll(keys);
        this.environment = environment;
        this.bug = bug;
        table = new TargetTable(tableExists, bug, this::handleDrop);
        ring = Stream.generate(this::createNode).limit(nodeCount).toList();
        futureRing = ring;
    }

    List<TargetNode> getMembers() {
        return Stream.concat(ring.stream(), futureRing.stream()).distinct().toList();
    }

    boolean isMoving() {
        return !ring.equals(futureRing);
    }

    List<TargetNode> getReplicas(int key) {
        return computeReplicas(ring, key);
    }

    RingDescription describeRing(DescribeRingRequest request) {
        List<TargetNode> members = getMembers();
        RingDescription.Builder description = RingDescription.newBuilder()
                .setEpoch(table.epoch)
                .setPlacementVersion(List.of(ring, futureRing, replicationFactor, request.getKeyspacesCount())
                        .toString());
        members.forEach(node -> description.addMembers(node.describeMember()));
        if (request.getKnownPlacementVersion().equals(description.getPlacementVersion())) {
            return description.build();
        }
        for (DescribeRingRequest.Keyspace keyspace : request.getKeyspacesList()) {
            KeyspacePlacement.Builder placement =
                    description.addPlacementsBuilder().addKeyspaces(keyspace.getName());
            for (List<TargetNode> nodes :
                    bug == PlantedRestoreBug.RING_OMITS_FUTURE_REPLICAS ? List.of(ring) : List.of(ring, futureRing)) {
                keys.forEach(key -> placement
                        .addRangesBuilder()
                        .setRange(TokenRange.newBuilder().setStart(key).setEnd(key + 1L))
                        .addAllNodeIndexes(computeReplicas(nodes, key).stream()
                                .map(members::indexOf)
                                .toList()));
            }
        }
        return description.build();
    }

    void addNode() {
        if (!isMoving()) {
            moveRanges(Stream.concat(ring.stream(), Stream.of(createNode())).toList());
        }
    }

    void removeNode(TargetNode node) {
        if (!isMoving() && ring.size() > 3) {
            moveRanges(ring.stream().filter(other -> !other.equals(node)).toList());
        }
    }

    /** Replaces the node at its own address, from any other replica. Losing a second disk could lose every copy of a row. */
    void replaceDisk(TargetNode node) {
        if (!isMoving() && !diskLost) {
            diskLost = true;
            node.eraseDisk();
            keys.stream()
                    .filter(key -> getReplicas(key).contains(node))
                    .forEach(key -> node.copyRow(
                            key,
                            environment
                                    .selectAny(getReplicas(key).stream()
                                            .filter(other -> !other.equals(node))
                                            .toList())
                                    .orElseThrow()));
        }
    }

    /** Raises the replication factor. Each new replica is rebuilt from any old one. */
    void raiseReplication() {
        if (!isMoving() && replicationFactor == 3) {
            Map<Integer, List<TargetNode>> oldReplicas = Maps.toMap(keys, this::getReplicas);
            replicationFactor++;
            table.epoch++;
            oldReplicas.forEach((key, sources) -> getReplicas(key).stream()
                    .filter(node -> !sources.contains(node))
                    .forEach(node ->
                            node.copyRow(key, environment.selectAny(sources).orElseThrow())));
        }
    }

    /** Writes to the table that exists before the restore. */
    void writeRow() {
        if (table.getId().equals(TargetTable.ORIGINAL.getId())
                && (!table.isBlocked() || bug == PlantedRestoreBug.WRITES_NOT_BLOCKED)) {
            acknowledgedWriteCount++;
        }
    }

    /** Deletes a restored row from every node that has it, and purges the tombstone. */
    void deleteRow() {
        if (!table.isMarked() && hasRestoredRows()) {
            environment.selectAny(expectedKeys).ifPresent(key -> {
                expectedKeys.remove(key);
                allNodes.forEach(node -> node.keys.remove(key));
            });
        }
    }

    void truncateTable() {
        if (table.isMarked() && getMembers().stream().allMatch(node -> node.running)) {
            expectedKeys.clear();
            getMembers().forEach(TargetNode::truncateTable);
        }
    }

    /** Lets another restore mark, fill and unmark the empty table. */
    void runOtherRestore() {
        if (!table.isMarked() && !hasRestoredRows() && !expectedKeys.isEmpty()) {
            filledByOtherRestore = true;
            table.alterAndRevert();
        }
    }

    /** Returns the delay of a drop's request in milliseconds. During a delay, a node restarts and accepts an import. */
    long injectDropDelay() {
        if (!delaysNextDrop) {
            return 0;
        }
        delaysNextDrop = false;
        environment.scheduler.schedule(10_000, () -> {
            Iterables.getLast(ring).resumeNode();
            acknowledgedWriteCount++;
        });
        return 11_000;
    }

    void takeSafetyBackup() {
        savedWriteCount = acknowledgedWriteCount;
    }

    void checkImport() {
        verify(!filledByOtherRestore, "two restores filled one table");
    }

    void verify(boolean condition, String violation) {
        if (!condition) {
            environment.scheduler.reportFailure(new AssertionError(violation));
        }
    }

    private boolean hasRestoredRows() {
        return allNodes.stream().anyMatch(node -> !node.keys.isEmpty());
    }

    private void handleDrop() {
        verify(savedWriteCount == acknowledgedWriteCount, "the drop lost an acknowledged write");
        allNodes.forEach(node -> node.missedDrop = !node.running);
    }

    private TargetNode createNode() {
        allNodes.add(new TargetNode(this, allNodes.size() + 1));
        return Iterables.getLast(allNodes);
    }

    private void moveRanges(List<TargetNode> newRing) {
        futureRing = newRing;
        table.epoch++;
        for (int key : keys) {
            List<TargetNode> newReplicas = computeReplicas(newRing, key);
            TargetNode source = getReplicas(key).stream()
                    .filter(node -> !newReplicas.contains(node))
                    .findFirst()
                    .orElse(getReplicas(key).get(0));
            newReplicas.stream()
                    .filter(node -> !getReplicas(key).contains(node))
                    .forEach(node -> node.copyRow(key, source));
        }
        environment.scheduler.schedule(environment.random.nextInt(20_000), () -> {
            ring = newRing;
            table.epoch++;
        });
    }

    boolean hasJoined(TargetNode node) {
        return ring.contains(node);
    }

    private List<TargetNode> computeReplicas(List<TargetNode> nodes, int key) {
        return nodes.stream()
                .sorted(Comparator.comparingInt(node -> Hashing.murmur3_32_fixed()
                        .hashInt(100 * node.number + key)
                        .asInt()))
                .limit(replicationFactor)
                .toList();
    }
}
