package io.schemafence.manager.simulation;

import io.schemafence.repository.catalog.LogPolicy;
import io.schemafence.store.ObjectStore;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** What the parts of one simulation share. Random faults are off until {@link #setFaultRate} is called. */
public final class Environment implements AutoCloseable {
    public final SimulationScheduler scheduler = new SimulationScheduler();
    public final SimulatedCluster cluster;
    public final PromiseChecker checker;
    /** The repository without faults or delays. Every change to it is checked. */
    public final ObjectStore store;

    /** The number of dry runs of definitions that are still to fail. */
    public int failingValidationCount;

    final SplittableRandom random;
    final PlantedBug bug;
    /** The keys for which any process has sent an unconditional write. */
    final Set<String> sentKeys = new HashSet<>();
    /** The keys of the objects that an aborted write has left unreadable. */
    final Set<String> partiallyWrittenKeys = new HashSet<>();

    /** What managers publish to turn continuous backup on. */
    LogPolicy logPolicy = new LogPolicy(Duration.ofSeconds(2), List.of());

    /** If positive, each of a manager's store requests takes this long, and each message to or from an agent 1 ms. */
    long fixedStoreMillis;

    private final Map<String, Long> counts = new TreeMap<>();
    private double faultRate;

    public Environment(long seed, PlantedBug bug) {
        this(seed, bug, SimulatedCluster.NODE_COUNT);
    }

    public Environment(long seed, PlantedBug bug, int nodeCount) {
        this.random = new SplittableRandom(seed);
        this.bug = bug;
        cluster = new SimulatedCluster(this, nodeCount);
        checker = new PromiseChecker(this);
        store = checker;
    }

    /** Sets the probability of each kind of fault, per store request or agent call. */
    void setFaultRate(double rate) {
        faultRate = rate;
    }

    boolean drawFault(String name) {
        boolean isInjected = random.nextDouble() < faultRate;
        if (isInjected) {
            incrementCount(name);
        }
        return isInjected;
    }

    long drawLatencyMillis() {
        if (fixedStoreMillis > 0) {
            return 1;
        }
        return drawFault("slow request") ? random.nextInt(5_000) : 1 + random.nextInt(20);
    }

    <T> Optional<T> selectAny(Collection<T> items) {
        return items.isEmpty()
                ? Optional.empty()
                : items.stream().skip(random.nextInt(items.size())).findFirst();
    }

    void incrementCount(String name) {
        counts.merge(name, 1L, Long::sum);
    }

    Map<String, Long> getCounts() {
        return new TreeMap<>(counts);
    }

    @Override
    public void close() {
        scheduler.close();
    }
}
