package io.schemafence.testkit.fault;

import io.schemafence.testkit.fault.RestoreFault.Scope;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Random;

/**
 * One restore, and the faults that hit it together.
 *
 * @param restoresAllTables whether the indexed table and the counter table are restored too
 * @param progress when the faults start, as a fraction of the messages of a fault-free restore of one table
 */
record RestoreRound(
        Mode mode, boolean restoresAllTables, List<RestoreFault> faults, double progress, Duration faultDuration) {
    private static final int MAX_SIMULTANEOUS_FAULTS = 3;

    /** What the target has under the restored names. */
    enum Mode {
        NEW_NAME,
        REPLACE,
        DROPPED_NAME
    }

    /** Draws faults without replacement, so that each occurs once before any occurs twice. */
    static List<RestoreRound> planRounds(CampaignSettings settings, int nodeCount) {
        Random random = new Random(settings.seed());
        Deque<RestoreFault> pending = new ArrayDeque<>();
        while (pending.size() < settings.faultCount()) {
            drawFaults(random, nodeCount).stream()
                    .limit(settings.faultCount() - (long) pending.size())
                    .forEach(pending::add);
        }
        List<RestoreRound> rounds = new ArrayList<>();
        while (!pending.isEmpty()) {
            List<RestoreFault> faults = new ArrayList<>();
            int maxCount = 1 + random.nextInt(MAX_SIMULTANEOUS_FAULTS);
            while (faults.size() < maxCount
                    && !pending.isEmpty()
                    && faults.stream().noneMatch(pending.getFirst()::conflictsWith)) {
                faults.add(pending.removeFirst());
            }
            faults.sort(Comparator.comparing(RestoreFault::scope));
            boolean restoresAllTables = random.nextInt(3) > 0;
            rounds.add(new RestoreRound(
                    Mode.values()[rounds.size() % Mode.values().length],
                    restoresAllTables,
                    List.copyOf(faults),
                    random.nextDouble(restoresAllTables ? 1.2 : 0.8),
                    Duration.ofMillis(
                            random.nextLong(settings.maxFaultDuration().toMillis()))));
        }
        return rounds;
    }

    RestoreRound withEarlierFaults() {
        return new RestoreRound(mode, restoresAllTables, faults, progress / 2, faultDuration);
    }

    /** A view needs all its replicas, so it is excluded if a node or an agent stays unreachable until completion. */
    boolean restoresView() {
        return restoresAllTables && faults.stream().noneMatch(fault -> fault.affectsHost() && fault.outlastsRestore());
    }

    List<RestoreFault> getNodeFaults() {
        return faults.stream().filter(RestoreFault::affectsNode).toList();
    }

    /** A restore waits for a quorum and for the store. Only its safety backup may fail: without a quorum, or if a partitioned node cannot be blocked. */
    boolean allowsFailure(String failure) {
        boolean isPartitioned = faults.stream().anyMatch(fault -> fault.fault().kind() == Fault.Kind.PARTITION_NODE);
        long faultyHostCount = faults.stream()
                .filter(RestoreFault::affectsHost)
                .map(fault -> fault.fault().number())
                .distinct()
                .count();
        return mode == Mode.REPLACE
                && (faultyHostCount > 1 || (isPartitioned && failure.contains("cannot be blocked")));
    }

    /**
     * Returns whether a row that is deleted on completion must end up absent from every replica. Without hints, a node
     * that imported the row and then missed the deletion may keep it.
     */
    boolean deletesFromAllReplicas() {
        return getNodeFaults().stream().allMatch(fault -> fault.scope() == Scope.WHOLE_RESTORE);
    }

    private static List<RestoreFault> drawFaults(Random random, int nodeCount) {
        List<RestoreFault> faults = new ArrayList<>();
        for (Scope scope : Scope.values()) {
            for (Fault.Kind kind : scope.getKinds()) {
                int number = switch (kind.getComponent()) {
                    case NODE, AGENT -> 1 + random.nextInt(nodeCount);
                    // Commands go to the first manager while it answers, so it runs the restore.
                    case MANAGER, STORE -> 1;
                };
                faults.add(new RestoreFault(new Fault(kind, number), scope));
            }
        }
        Collections.shuffle(faults, random);
        return faults;
    }
}
