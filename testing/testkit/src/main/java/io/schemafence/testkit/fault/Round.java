package io.schemafence.testkit.fault;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One backup or restore, and the faults that hit it together.
 *
 * @param progress the fraction of a fault-free operation's messages after which the faults start; at 0 they precede a
 *     backup's request
 * @param cancels whether a second client cancels the backups that it sees running
 */
record Round(int index, List<Fault> faults, double progress, Duration faultDuration, boolean cancels) {
    private static final int MAX_SIMULTANEOUS_FAULTS = 3;
    private static final int ROUNDS_PER_CYCLE = 5;

    /** Draws kinds without replacement, so that each occurs once before any occurs twice. */
    static List<Round> planRounds(CampaignSettings settings, List<Fault.Kind> kinds, int nodeCount, int managerCount) {
        Random random = new Random(settings.seed());
        Deque<Fault> pending = new ArrayDeque<>();
        while (pending.size() < settings.faultCount()) {
            List<Fault.Kind> shuffled =
                    new ArrayList<>(settings.hasOnlyCrashes() ? List.of(Fault.Kind.KILL_NODE) : kinds);
            Collections.shuffle(shuffled, random);
            shuffled.stream()
                    .limit(settings.faultCount() - (long) pending.size())
                    .forEach(kind -> pending.add(new Fault(
                            kind,
                            switch (kind.getComponent()) {
                                case NODE, AGENT -> 1 + random.nextInt(nodeCount);
                                // Commands go to the first manager while it answers.
                                case MANAGER -> random.nextBoolean() ? 1 : 1 + random.nextInt(managerCount);
                                case STORE -> 1;
                            })));
        }
        List<Round> rounds = new ArrayList<>();
        while (!pending.isEmpty()) {
            rounds.add(new Round(
                    rounds.size(),
                    removeCompatibleFaults(
                            pending, settings.hasOnlyCrashes() ? 1 : 1 + random.nextInt(MAX_SIMULTANEOUS_FAULTS)),
                    Math.max(0, random.nextDouble(-0.2, 0.8)),
                    Duration.ofMillis(
                            random.nextLong(settings.maxFaultDuration().toMillis())),
                    random.nextInt(12) == 0));
        }
        return rounds;
    }

    boolean runsRestore() {
        return index % ROUNDS_PER_CYCLE == 2;
    }

    /** In the other rounds memtables outlive a backup, so that the next one saves only their changes. */
    boolean dropsTables() {
        return runsRestore() || index % ROUNDS_PER_CYCLE == 3;
    }

    boolean affectsDatabase() {
        return faults.stream().anyMatch(fault -> fault.kind().getComponent() == Fault.Component.NODE);
    }

    /** Returns whether the faults hit at most one manager and one node with its agent, which must not cost the operation. */
    boolean mustSucceed() {
        Map<Boolean, Set<Integer>> numbersByIsManager = faults.stream()
                .collect(Collectors.partitioningBy(
                        fault -> fault.kind().getComponent() == Fault.Component.MANAGER,
                        Collectors.mapping(Fault::number, Collectors.toSet())));
        return !cancels
                && numbersByIsManager.values().stream().allMatch(numbers -> numbers.size() <= 1)
                && faults.stream()
                        .noneMatch(fault -> fault.kind().getComponent() == Fault.Component.STORE
                                || fault.kind() == Fault.Kind.PARTITION_ALL_NODES
                                || (runsRestore() && fault.kind() == Fault.Kind.FILL_AGENT_DISK));
    }

    private static List<Fault> removeCompatibleFaults(Deque<Fault> pending, int maxCount) {
        List<Fault> faults = new ArrayList<>();
        while (faults.size() < maxCount
                && !pending.isEmpty()
                && faults.stream().noneMatch(pending.getFirst()::conflictsWith)) {
            faults.add(pending.removeFirst());
        }
        return List.copyOf(faults);
    }
}
