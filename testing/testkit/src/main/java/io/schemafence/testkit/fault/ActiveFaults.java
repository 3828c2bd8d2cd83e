package io.schemafence.testkit.fault;

import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Predicate;

/** Starts and ends the faults of one restore, and records when each had started. */
final class ActiveFaults implements AutoCloseable {
    private final LocalCluster cluster;
    private final FaultInjector injector;
    private final CampaignLog log;
    private final Map<RestoreFault, Runnable> recoveries = new LinkedHashMap<>();
    private final Map<RestoreFault, Instant> startTimes = new HashMap<>();
    private final Map<RestoreFault, Instant> requestTimes = new HashMap<>();

    ActiveFaults(LocalCluster cluster, FaultInjector injector, CampaignLog log) {
        this.cluster = cluster;
        this.injector = injector;
        this.log = log;
    }

    /** A fault of a worker waits until the agent has one, and is omitted if {@code restore} ends first. */
    void startFault(RestoreFault fault, Future<?> restore) {
        if (fault.scope() == RestoreFault.Scope.WORKER) {
            int number = fault.fault().number();
            Polling.waitUntil(
                    "agent " + number + " has a worker",
                    () -> restore.isDone()
                            || !cluster.getAgent(number).findWorkers().isEmpty());
            List<ProcessHandle> workers = cluster.getAgent(number).findWorkers();
            if (workers.isEmpty()) {
                return;
            }
            sendSignal(fault.fault().kind() == Fault.Kind.KILL_AGENT ? "KILL" : "STOP", workers);
            recoveries.put(fault, () -> sendSignal("CONT", workers));
        } else {
            requestTimes.put(fault, Instant.now());
            recoveries.put(fault, injector.injectFault(fault.fault()));
        }
        startTimes.put(fault, Instant.now());
        log.appendEvent("injected", fault.toString());
    }

    /** Does not wait for a restarted process. */
    void endFaults(Predicate<RestoreFault> filter) {
        recoveries.forEach((fault, recovery) -> {
            if (filter.test(fault)) {
                recovery.run();
                log.appendEvent("ended", fault.toString());
            }
        });
        recoveries.keySet().removeIf(filter);
    }

    /** Returns a time just before the first fault of a Cassandra node took effect. */
    Optional<Instant> findFirstNodeFaultTime() {
        return requestTimes.entrySet().stream()
                .filter(entry -> entry.getKey().affectsNode())
                .map(Map.Entry::getValue)
                .min(Comparator.naturalOrder());
    }

    List<RestoreFault> listStartedBefore(Instant time) {
        return startTimes.entrySet().stream()
                .filter(entry -> entry.getValue().isBefore(time))
                .map(Map.Entry::getKey)
                .toList();
    }

    @Override
    public void close() {
        endFaults(fault -> true);
    }

    /** Ignores the exit code, because an idle worker may exit at any time. */
    private static void sendSignal(String signal, List<ProcessHandle> workers) {
        workers.stream()
                .filter(ProcessHandle::isAlive)
                .forEach(worker -> CommandResult.runCommand(
                        List.of("sh", "-c", "kill -" + signal + " " + worker.pid()), Map.of(), Polling.TIMEOUT));
    }
}
