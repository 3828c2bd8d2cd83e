package io.schemafence.manager.continuous;

import io.schemafence.manager.cluster.AgentClient;
import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.cluster.ClusterUnavailableException;
import io.schemafence.manager.cluster.ClusterView;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogFaultException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ClusterMatch;
import io.schemafence.repository.catalog.ClusterMatcher;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Tells each agent what the catalog says about continuous backup, and collects the agents' answers. */
public final class LogController {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final Map<HostId, LogClient> clients = new ConcurrentHashMap<>();
    private final Catalog catalog;
    private final Cluster cluster;
    private final ClusterMatcher ownership;
    private final AgentClient agents;
    private final Function<BlobReference, RootManifest> manifestReader;
    private final Supplier<Duration> monotonicClock;
    private List<ClusterMember> members = List.of();
    private Map<HostId, ConfigureLogRequest> requests = Map.of();
    private CatalogState requestState = CatalogState.EMPTY;
    private Duration nextRefreshTime;

    public LogController(
            Catalog catalog,
            Cluster cluster,
            ClusterMatcher ownership,
            AgentClient agents,
            Function<BlobReference, RootManifest> manifestReader,
            Supplier<Duration> monotonicClock) {
        this.catalog = catalog;
        this.cluster = cluster;
        this.ownership = ownership;
        this.agents = agents;
        this.manifestReader = manifestReader;
        this.monotonicClock = monotonicClock;
        nextRefreshTime = monotonicClock.get();
    }

    /** Returns the last known log of each member. Any thread may call this. */
    public Map<HostId, NodeLog> getNodeLogs() {
        Map<HostId, NodeLog> logs = new TreeMap<>();
        clients.forEach((hostId, client) -> logs.put(hostId, client.getLog()));
        return logs;
    }

    /** Any thread may call this. */
    public ContinuousStatus getStatus(CatalogState state) {
        return ContinuousStatus.describeLogs(state, getNodeLogs(), monotonicClock.get());
    }

    /** Returns false while a first recovery point would lack nodes that are about to start their logs. Any thread may call this. */
    public boolean isReadyForPoints(CatalogState state) {
        Duration time = monotonicClock.get();
        return !state.pointSeries().isEmpty()
                || (!clients.isEmpty()
                        && clients.values().stream()
                                .noneMatch(client -> client.getLog().isStarting(time)));
    }

    /** Starts the calls that are due, and returns the delay after which to call this again. */
    public Duration configureAgents() throws InterruptedException {
        CatalogState state = catalog.getCachedState();
        if (state.sessions().isEmpty() && clients.isEmpty()) {
            return POLL_INTERVAL;
        }
        if (!state.log().equals(requestState.log()) || monotonicClock.get().compareTo(nextRefreshTime) >= 0) {
            try {
                refreshRequests(state);
            } catch (ClusterUnavailableException e) {
                clients.values().forEach(client -> client.recordError(String.valueOf(e.getMessage())));
                // The status reports an unreachable cluster, and a backoff would miss the first node that returns.
                return POLL_INTERVAL.multipliedBy(4);
            }
        }
        for (ClusterMember member : members) {
            HostId hostId = HostId.fromBytes(member.getHostId());
            LogClient client = clients.get(hostId);
            ConfigureLogRequest request = requests.get(hostId);
            if (client != null && request != null) {
                client.sendIfDue(cluster.getEndpoint(member), request);
            }
        }
        return POLL_INTERVAL;
    }

    private void refreshRequests(CatalogState state) throws InterruptedException {
        members = cluster.readMembers().getMembersList().stream()
                .filter(ClusterView::mayHoldData)
                .toList();
        Map<HostId, String> addresses = new HashMap<>();
        members.forEach(member -> addresses.put(HostId.fromBytes(member.getHostId()), member.getAddress()));
        clients.entrySet()
                .removeIf(entry -> !entry.getValue().getLog().address().equals(addresses.get(entry.getKey())));
        addresses.forEach((hostId, address) ->
                clients.computeIfAbsent(hostId, id -> new LogClient(agents, monotonicClock, address)));
        requests = createRequests(state);
        requestState = state;
        nextRefreshTime = monotonicClock.get().plus(LogClient.CALL_INTERVAL);
    }

    private Map<HostId, ConfigureLogRequest> createRequests(CatalogState state) {
        ClusterMatch match = state.owner() == null ? ClusterMatch.SAME : ownership.matchCluster(state.owner());
        boolean mayWrite = match == ClusterMatch.SAME && !hasCatalogFault();
        LogRequests factory = new LogRequests(state, manifestReader);
        Map<HostId, ConfigureLogRequest> created = new HashMap<>();
        for (ClusterMember member : members) {
            HostId hostId = HostId.fromBytes(member.getHostId());
            if (mayWrite) {
                created.put(hostId, factory.createRequest(hostId));
            } else if (match != ClusterMatch.UNCONFIRMED && member.getAlive()) {
                // A clone lists the owner's nodes as down, and must not stop their logs.
                created.put(hostId, LogRequests.createStopRequest(state, hostId));
            }
        }
        return created;
    }

    private boolean hasCatalogFault() {
        try {
            catalog.checkNoFault();
            return false;
        } catch (CatalogFaultException e) {
            return true;
        }
    }
}
