package io.schemafence.manager.operation;

import com.google.common.collect.Maps;
import io.schemafence.repository.catalog.Heartbeats;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.StoreException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends this manager's heartbeats and observes those of the others. Silence is counted in successful polls, not in
 * time, so neither clock skew, a store outage nor a pause of this process makes another manager look dead.
 */
public final class ManagerLiveness {
    private static final Logger LOGGER = LoggerFactory.getLogger(ManagerLiveness.class);

    /** Without running operations, only every this many calls reach the store. */
    private static final int IDLE_CALL_INTERVAL = 5;

    private static final int UNRESPONSIVE_POLL_COUNT = 4 * IDLE_CALL_INTERVAL;
    private static final int FORGOTTEN_POLL_COUNT = 3_600;
    private static final char INSTANCE_SEPARATOR = '-';

    /**
     * Marks the sender of a manager that only restores from the repository. A clone's manager has the name of one of the
     * owner's, and must be neither listed as that manager nor taken for its successor.
     */
    private static final String NON_OWNER_PREFIX = "non-owner_";

    /** A manager that has used the repository within the last hour and was not stopped in an orderly way. */
    public record ManagerStatus(String name, boolean alive) {}

    private record Observation(String version, int silentPollCount) {}

    private final Heartbeats heartbeats;
    private final String managerId;
    private final AtomicLong heartbeatCount = new AtomicLong();
    private final Set<String> predecessors = ConcurrentHashMap.newKeySet();
    private volatile Map<String, Observation> observations = Map.of();
    private volatile @Nullable String registeredSender;
    private int callsSinceHeartbeat = IDLE_CALL_INTERVAL;
    private int callsSinceObservation = IDLE_CALL_INTERVAL;

    /** Creates an ID that is unique to this process from {@code name}, which is stable across restarts. */
    public ManagerLiveness(Heartbeats heartbeats, String name) {
        this.heartbeats = heartbeats;
        managerId = name.replaceAll("^\\.|[^\\w.-]", "_")
                + INSTANCE_SEPARATOR
                + ObjectKeys.createToken().substring(0, 8);
    }

    /** Returns whether {@code sender}, or a manager name derived from it, is that of one of the owner's managers. */
    public static boolean isOwnerSender(String sender) {
        return !sender.startsWith(NON_OWNER_PREFIX);
    }

    public String getManagerId() {
        return managerId;
    }

    /** Removes this manager's heartbeat, if it has one and the store allows it. */
    public void unregisterManager() {
        try {
            String sender = registeredSender;
            if (sender != null) {
                heartbeats.removeSender(sender);
                registeredSender = null;
            }
        } catch (StoreException e) {
            LOGGER.warn("Cannot remove the heartbeat of manager {}: {}", managerId, e.getMessage());
        }
    }

    /** One thread calls this every {@link OperationRunner#POLL_INTERVAL}. */
    public void sendHeartbeat(boolean holdsLease) {
        sendHeartbeatAs(managerId, holdsLease);
    }

    /** Replaces {@link #sendHeartbeat} while this manager runs a restore from another cluster's repository. */
    public void sendNonOwnerHeartbeat() {
        sendHeartbeatAs(NON_OWNER_PREFIX + managerId, true);
    }

    private void sendHeartbeatAs(String sender, boolean holdsLease) {
        if (!sender.equals(registeredSender)) {
            unregisterManager();
            removePredecessors(sender);
            callsSinceHeartbeat = IDLE_CALL_INTERVAL;
        }
        callsSinceHeartbeat++;
        if (holdsLease || callsSinceHeartbeat >= IDLE_CALL_INTERVAL) {
            heartbeats.sendHeartbeat(sender);
            heartbeatCount.incrementAndGet();
            callsSinceHeartbeat = 0;
            registeredSender = sender;
        }
    }

    public ManagerStatus getOwnStatus() {
        return new ManagerStatus(Heartbeats.getManagerName(managerId), true);
    }

    /** Returns this manager and the owner's, by name. */
    public List<ManagerStatus> listManagers() {
        Map<String, Boolean> aliveByName = new TreeMap<>(Map.of(Heartbeats.getManagerName(managerId), true));
        heartbeats
                .readVersions()
                .forEach((sender, version) -> aliveByName.merge(
                        Heartbeats.getManagerName(sender),
                        countSilentPolls(sender, version, 0) < UNRESPONSIVE_POLL_COUNT,
                        Boolean::logicalOr));
        return aliveByName.entrySet().stream()
                .filter(entry -> isOwnerSender(entry.getKey()))
                .map(entry -> new ManagerStatus(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** Returns whether another manager of the owner sends a heartbeat within three idle intervals. Without any, it returns at once. */
    public boolean awaitOwnerHeartbeat() throws InterruptedException {
        Map<String, String> first = readOwnerVersions();
        for (int pollCount = 0; !first.isEmpty() && pollCount < 3 * IDLE_CALL_INTERVAL; pollCount++) {
            Thread.sleep(OperationRunner.POLL_INTERVAL.toMillis());
            if (!first.entrySet().containsAll(readOwnerVersions().entrySet())) {
                return true;
            }
        }
        return false;
    }

    private Map<String, String> readOwnerVersions() {
        return Maps.filterKeys(heartbeats.readVersions(), sender -> isOwnerSender(sender) && !sender.equals(managerId));
    }

    void observeHeartbeats(boolean othersHoldLeases) {
        callsSinceObservation++;
        if (!othersHoldLeases && callsSinceObservation < IDLE_CALL_INTERVAL) {
            return;
        }
        int elapsedPollCount = callsSinceObservation;
        callsSinceObservation = 0;
        Map<String, Observation> current = new HashMap<>();
        heartbeats.readVersions().forEach((sender, version) -> {
            int silentPollCount = countSilentPolls(sender, version, elapsedPollCount);
            if (silentPollCount < FORGOTTEN_POLL_COUNT) {
                current.put(sender, new Observation(version, silentPollCount));
            } else {
                heartbeats.removeSender(sender);
            }
        });
        observations = current;
    }

    long getHeartbeatCount() {
        return heartbeatCount.get();
    }

    boolean isPredecessor(String otherManagerId) {
        return predecessors.contains(otherManagerId) || predecessors.contains(NON_OWNER_PREFIX + otherManagerId);
    }

    boolean isOtherManagerActive(String otherManagerId, int pollCount) {
        Observation observation =
                observations.getOrDefault(otherManagerId, observations.get(NON_OWNER_PREFIX + otherManagerId));
        return !otherManagerId.equals(managerId) && observation != null && observation.silentPollCount() < pollCount;
    }

    /** Removes the heartbeats of earlier processes with this manager's name, whose leases need no timeout. */
    private void removePredecessors(String ownSender) {
        for (String sender : heartbeats.readVersions().keySet()) {
            if (!sender.equals(ownSender)
                    && Heartbeats.getManagerName(sender).equals(Heartbeats.getManagerName(ownSender))) {
                predecessors.add(sender);
                heartbeats.removeSender(sender);
            }
        }
    }

    private int countSilentPolls(String sender, String version, int elapsedPollCount) {
        Observation previous = observations.get(sender);
        return previous != null && previous.version().equals(version)
                ? previous.silentPollCount() + elapsedPollCount
                : 0;
    }
}
