package io.schemafence.manager.cluster;

import io.schemafence.protocol.plugin.NodeState;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The endpoints for which a caller has waited in vain, and which have not answered since. Each has a probe, which a paused
 * process answers as soon as it resumes. Thread-safe.
 */
final class SilentAgents {
    private final Map<String, CompletableFuture<NodeState>> probesByEndpoint = new ConcurrentHashMap<>();
    private final Function<String, CompletableFuture<NodeState>> sendProbe;

    SilentAgents(Function<String, CompletableFuture<NodeState>> sendProbe) {
        this.sendProbe = sendProbe;
    }

    void recordSilence(String endpoint) {
        CompletableFuture<NodeState> probe = sendProbe.apply(endpoint);
        probesByEndpoint.put(endpoint, probe);
        var unused = probe.thenRun(() -> recordAnswer(endpoint));
    }

    void recordAnswer(String endpoint) {
        probesByEndpoint.remove(endpoint);
    }

    boolean isSilent(String endpoint) {
        return probesByEndpoint.containsKey(endpoint);
    }

    /** Returns false also once the probe has failed, because a restarted process would not answer that one. */
    boolean hasPendingProbe(String endpoint) {
        CompletableFuture<NodeState> probe = probesByEndpoint.get(endpoint);
        return probe != null && !probe.isDone();
    }
}
