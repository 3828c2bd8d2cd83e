package io.schemafence.manager.cluster;

import io.schemafence.protocol.agent.NodeCatalogMarkGrpc;
import io.schemafence.protocol.agent.ReplaceCatalogMarkRequest;
import io.schemafence.protocol.agent.ReplaceCatalogMarkResponse;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.Repository;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogFaultException;
import io.schemafence.repository.catalog.CatalogMarks;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.PointMarks;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.verify.DamageRecorder;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the owner's agents keep the catalog's {@link CatalogMarks mark}, to notice a rollback that happened while no manager ran. */
public final class CatalogMarkExchange {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogMarkExchange.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    private final Cluster cluster;
    private final ClusterOwnership ownership;
    private final GrpcAgentClient agents;
    private final Catalog catalog;
    private final CatalogMarks marks;
    private final PointMarks pointMarks;
    private final DamageRecorder recorder;
    private final String managerId;
    private final Map<String, String> checkedMarksByEndpoint = new HashMap<>();
    private CatalogState markedState = CatalogState.EMPTY;
    private String recordMark = "";
    private String currentMark = "";
    private volatile Optional<BackupId> lastPointId = Optional.empty();
    private volatile boolean hasCheckedMarks;

    public CatalogMarkExchange(
            Cluster cluster,
            ClusterOwnership ownership,
            GrpcAgentClient agents,
            Repository repository,
            String managerId) {
        this.managerId = managerId;
        this.cluster = cluster;
        this.ownership = ownership;
        this.agents = agents;
        catalog = repository.getCatalog();
        marks = new CatalogMarks(repository.getStore(), catalog);
        pointMarks = new PointMarks(repository.getStore(), catalog);
        recorder = new DamageRecorder(repository.getStore(), catalog);
    }

    /** Returns whether the reachable agents' marks were checked since this manager started. Any thread may call this. */
    public boolean hasCheckedMarks() {
        return hasCheckedMarks;
    }

    /** Has the next marks name a point that this manager has published. Any thread may call this. */
    public void addPoint(BackupId id) {
        lastPointId = Optional.of(id);
    }

    /** Checks and replaces each agent's mark unless it is known to be current, and returns the delay until the next call. */
    public Duration exchangeMarks() throws InterruptedException {
        CatalogState state = catalog.getCachedState();
        if (state.owner() != null && ownership.ownsRepository(state)) {
            try {
                if (catalog.isOriginal(state)) {
                    catalog.checkNoFault();
                    replaceMarks(state);
                }
                hasCheckedMarks = true;
            } catch (CatalogFaultException e) {
                // The catalog reports the fault to every caller, and the agents keep the evidence until a repair.
                return POLL_INTERVAL;
            }
        }
        return POLL_INTERVAL;
    }

    private void replaceMarks(CatalogState state) throws InterruptedException {
        if (!state.log().equals(markedState.log())) {
            recordMark = marks.createMark(state);
            markedState = state;
        }
        currentMark = lastPointId.map(id -> PointMarks.addPoint(recordMark, id)).orElse(recordMark);
        Map<String, Future<ReplaceCatalogMarkResponse>> calls = new HashMap<>();
        cluster.findLastContact().stream()
                .flatMap(contact -> contact.getMembersList().stream())
                .filter(member -> member.getAlive() && ClusterView.mayHoldData(member))
                .map(cluster::getEndpoint)
                .filter(endpoint -> !currentMark.equals(checkedMarksByEndpoint.get(endpoint)))
                .forEach(endpoint -> calls.put(endpoint, sendMark(endpoint)));
        Set<String> checkedMarks = new HashSet<>(Set.of(currentMark));
        for (Map.Entry<String, Future<ReplaceCatalogMarkResponse>> call : calls.entrySet()) {
            try {
                String mark = call.getValue().get().getMark();
                if (checkedMarks.add(mark)) {
                    marks.checkMark(mark);
                    pointMarks
                            .findLostPoint(mark)
                            .ifPresent(key ->
                                    recorder.recordLostObjects(managerId, ReferencedObjects.ofKeys(List.of(key))));
                }
                checkedMarksByEndpoint.put(call.getKey(), mark);
            } catch (ExecutionException e) {
                LOGGER.debug("Agent {} did not accept the catalog's mark", call.getKey(), e);
            }
        }
    }

    private Future<ReplaceCatalogMarkResponse> sendMark(String endpoint) {
        ReplaceCatalogMarkRequest request = ReplaceCatalogMarkRequest.newBuilder()
                .setExpectedMark(checkedMarksByEndpoint.getOrDefault(endpoint, ""))
                .setNewMark(currentMark)
                .build();
        return agents.callAgent(endpoint, NodeCatalogMarkGrpc.getReplaceCatalogMarkMethod(), request, CALL_TIMEOUT);
    }
}
