package io.schemafence.manager.restore.schema;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.schemafence.manager.cluster.RestoreAgentClient;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.node.RequestBudget;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.SchemaIndex;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.plan.TargetChangedException;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.WriteBlock;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.schema.ApplySchemaChangesRequest;
import io.schemafence.protocol.schema.ApplySchemaChangesResponse;
import io.schemafence.protocol.schema.BulkEntry;
import io.schemafence.protocol.schema.DescribeSchemaRequest;
import io.schemafence.protocol.schema.InspectTablesRequest;
import io.schemafence.protocol.schema.SchemaChange;
import io.schemafence.protocol.schema.SchemaDescription;
import io.schemafence.protocol.schema.TableInspection;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the schema calls of one restore, through any CMS member, and retries them while nodes or agents restart. */
public final class SchemaClient {
    private static final Logger LOGGER = LoggerFactory.getLogger(SchemaClient.class);
    private static final int MAX_ROUNDS_WITHOUT_PROGRESS = 10;
    private static final Duration PEER_CATCH_UP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration PEER_POLL_INTERVAL = Duration.ofMillis(100);
    /** Cassandra refuses a keyspace with a new replication while a node joins, leaves or moves. */
    private static final String RANGE_MOVEMENT_REJECTION = "conflict with ongoing range movements";

    private static final Duration RANGE_MOVEMENT_POLL_INTERVAL = Duration.ofSeconds(2);

    /** Derives the changes that are still needed from the target's schema. */
    @FunctionalInterface
    public interface Step {
        List<SchemaChange> deriveChanges(SchemaIndex current);
    }

    private record Round(Epoch epoch, int changeCount) {}

    private final TargetNodes nodes;
    private final EventLoop loop;
    private final RestoreAgentClient agents;
    private final RequestBudget budget;
    private @Nullable HostId coordinator;
    private int coordinatorIndex;
    private boolean coordinatorCaughtUp;
    private List<ByteString> bulkTableIds = List.of();
    private boolean blockedByRangeMovement;
    /** An epoch that every member has applied, also those that are down now. */
    private long agreedEpoch;

    /** The newest epoch of which the coordinator has described the schema. */
    private long describedEpoch;

    private long changeCount;

    public SchemaClient(TargetNodes nodes) {
        this.nodes = nodes;
        loop = nodes.getLoop();
        agents = nodes.getAgents();
        budget = new RequestBudget(loop);
    }

    /** Allows bulk log entries while the target has no other user table than {@code tableIds}. An empty list forbids them. */
    public void setBulkTableIds(List<ByteString> tableIds) {
        bulkTableIds = tableIds;
    }

    /** Returns a number that grows while schema changes or builds make progress. */
    public long getChangeCount() {
        return changeCount;
    }

    public boolean isBlockedByRangeMovement() {
        return blockedByRangeMovement;
    }

    /** Returns the schema of {@code keyspaces}, with every change that was committed before the call. */
    public SchemaDescription describeSchema(Collection<String> keyspaces) throws InterruptedException {
        return LoopFutures.awaitResult(loop, nodes.retryCall(() -> readSchema(keyspaces, true)));
    }

    /** Returns an epoch that includes every change that was committed before the call. */
    public Epoch readLatestEpoch() throws InterruptedException {
        return new Epoch(describeSchema(List.of()).getSchema().getEpoch());
    }

    /** Returns the tables of any keyspace that have the mark of restore {@code id}. */
    List<TableName> listMarkedTables(RestoreId id) throws InterruptedException {
        DescribeSchemaRequest request =
                DescribeSchemaRequest.newBuilder().setCatchUp(true).build();
        SchemaDescription description = LoopFutures.awaitResult(
                loop, nodes.retryCall(() -> callCoordinator(endpoint -> agents.describeSchema(endpoint, request))));
        return Maps.filterValues(description.getFillingRestoreIdsMap(), id.value()::equals).keySet().stream()
                .map(TableName::parse)
                .toList();
    }

    /** Returns the reasons for which the target would reject {@code changes}. */
    public CompletableFuture<List<String>> validateChanges(List<SchemaChange> changes) {
        return nodes.retryCall(() -> applyChanges(changes, true));
    }

    /**
     * Like {@link #validateChanges}, on the CMS member with {@code memberIndex} modulo their number, since any of them can become
     * the coordinator. The coordinator repeats a call that fails.
     */
    CompletableFuture<List<String>> validateOnMember(List<SchemaChange> changes, int memberIndex) {
        List<HostId> members = List.copyOf(nodes.getAvailableCmsMembers());
        if (changes.isEmpty() || members.size() < 2) {
            return validateChanges(changes);
        }
        ApplySchemaChangesRequest request = ApplySchemaChangesRequest.newBuilder()
                .addAllChanges(changes)
                .setDryRun(true)
                .setMinimumEpoch(describedEpoch)
                .build();
        return nodes.callNode(
                        members.get(memberIndex % members.size()),
                        endpoint -> agents.applySchemaChanges(endpoint, request))
                .<List<String>>thenApply(ApplySchemaChangesResponse::getRejectionsList)
                .exceptionallyCompose(failure -> validateChanges(changes));
    }

    /** Commits the changes that {@code step} derives from the schema until it derives none, and returns that epoch. */
    public CompletableFuture<Epoch> reconcileSchema(Collection<String> keyspaces, Step step) {
        return new Reconciliation(keyspaces, step).runRounds();
    }

    /** Returns the awaited nodes once they have applied {@code epoch}. */
    public CompletableFuture<Set<HostId>> awaitEpoch(Epoch epoch) {
        return awaitBuilds(List.of(), epoch);
    }

    /** Returns the awaited nodes once they have applied the changes that were committed before the call. */
    @CanIgnoreReturnValue
    public Set<HostId> awaitAgreement() throws InterruptedException {
        return LoopFutures.awaitResult(loop, awaitEpoch(readLatestEpoch()));
    }

    /**
     * Like {@link #awaitAgreement}, and then waits for the nodes that are up without an agent, because they serve clients too.
     * One that does not catch up within {@link #PEER_CATCH_UP_TIMEOUT} counts as unreachable.
     */
    public void awaitAgreementOfLiveNodes() throws InterruptedException {
        Epoch epoch = readLatestEpoch();
        Set<HostId> confirmed = LoopFutures.awaitResult(loop, awaitEpoch(epoch));
        InspectTablesRequest request = createInspection(List.of(), epoch)
                .addAllPeerHostIds(Sets.difference(nodes.getMembers(), confirmed).stream()
                        .map(HostId::toBytes)
                        .toList())
                .build();
        Duration startTime = loop.getTime();
        while (request.getPeerHostIdsCount() > 0 && !loop.hasElapsed(PEER_CATCH_UP_TIMEOUT, startTime)) {
            TableInspection inspection = LoopFutures.awaitResult(
                    loop, nodes.retryCall(() -> callCoordinator(endpoint -> agents.inspectTables(endpoint, request))));
            if (!inspection.getHasLaggingPeer()) {
                return;
            }
            LoopFutures.awaitDelay(loop, PEER_POLL_INTERVAL);
        }
    }

    /** Returns the awaited nodes once they have built the indexes that the tables have at {@code epoch}. */
    public CompletableFuture<Set<HostId>> awaitBuilds(Collection<TableId> tableIds, Epoch epoch) {
        return repeatInspection(createInspection(tableIds, epoch));
    }

    /** Like {@link #awaitBuilds}, and also waits for Cassandra's own builds of the tables' views. */
    CompletableFuture<Set<HostId>> awaitViewBuilds(Collection<TableId> tableIds, Epoch epoch) {
        return repeatInspection(createInspection(tableIds, epoch).setIncludeViewBuilds(true));
    }

    private CompletableFuture<Set<HostId>> repeatInspection(InspectTablesRequest.Builder builder) {
        InspectTablesRequest request = builder.setAwaitBuilds(true).build();
        return nodes.callEachAwaitedNode(hostId -> LoopFutures.repeatCall(
                        loop,
                        () -> nodes.callNode(hostId, endpoint -> agents.inspectTables(endpoint, request))
                                .thenApply(inspection -> checkBuilds(hostId, inspection)),
                        inspection -> inspection.getPendingBuildsCount() == 0))
                .thenApply(inspections -> {
                    if (inspections.keySet().containsAll(nodes.getMembers())) {
                        agreedEpoch = Math.max(agreedEpoch, request.getMinimumEpoch());
                    }
                    return inspections.keySet();
                });
    }

    /** Returns what each reachable node has of {@code tableIds}. Without {@code dryRun}, those that are empty stay so after a crash. */
    public Map<HostId, TableInspection> inspectTablesToFill(Collection<TableId> tableIds, Epoch epoch, boolean dryRun)
            throws InterruptedException {
        InspectTablesRequest request = createInspection(tableIds, epoch)
                .setReadPaxosTableIds(true)
                .setDiscardPurgedWrites(!dryRun)
                .build();
        return LoopFutures.awaitResult(
                loop, nodes.callAwaitedNodes(endpoint -> agents.inspectTables(endpoint, request)));
    }

    /** Returns the qualified names of those of {@code tableIds} that hold a write from before {@code time} on a reachable node. */
    public Set<String> findTablesWrittenBefore(Collection<TableId> tableIds, Epoch epoch, Instant time)
            throws InterruptedException {
        long maxTimestamp = TimeUnit.MILLISECONDS.toMicros(time.toEpochMilli());
        return inspectTables(tableIds, epoch)
                .flatMap(inspection ->
                        Maps.filterValues(inspection.getMinTimestampsMap(), timestamp -> timestamp <= maxTimestamp)
                                .keySet()
                                .stream())
                .collect(toSet());
    }

    private Stream<TableInspection> inspectTables(Collection<TableId> tableIds, Epoch epoch)
            throws InterruptedException {
        InspectTablesRequest request = createInspection(tableIds, epoch).build();
        return LoopFutures.awaitResult(
                loop, nodes.callAwaitedNodes(endpoint -> agents.inspectTables(endpoint, request)))
                .values()
                .stream();
    }

    /** Calls the coordinator, which is an available CMS member. After a failure, the next call uses another. */
    public <T> CompletableFuture<T> callCoordinator(Function<String, CompletableFuture<T>> call) {
        List<HostId> candidates = List.copyOf(nodes.getAvailableCmsMembers());
        if (candidates.isEmpty()) {
            return CompletableFuture.failedFuture(new AgentException(
                    AgentException.Kind.NO_ANSWER, "No CMS member is reachable" + nodes.describeErrors()));
        }
        if (coordinator == null || !candidates.contains(coordinator)) {
            coordinator = candidates.get(Math.floorMod(coordinatorIndex++, candidates.size()));
            coordinatorCaughtUp = false;
        }
        HostId called = coordinator;
        return nodes.callNode(called, call).whenComplete((answer, failure) -> {
            if (failure != null && called.equals(coordinator)) {
                coordinator = null;
            }
        });
    }

    /** Without {@code catchUp}, only a new coordinator catches up: the last one has committed this restore's changes itself. */
    private CompletableFuture<SchemaDescription> readSchema(Collection<String> keyspaces, boolean catchUp) {
        CompletableFuture<SchemaDescription> call = callCoordinator(endpoint -> agents.describeSchema(
                        endpoint,
                        DescribeSchemaRequest.newBuilder()
                                .addAllKeyspaces(keyspaces)
                                .setOmitFillingRestoreIds(true)
                                .setCatchUp(catchUp || !coordinatorCaughtUp)
                                .build())
                .thenApply(description -> {
                    if (!description.getCmsMember()) {
                        throw new AgentException(
                                AgentException.Kind.FAILED, "The node of agent " + endpoint + " has left the CMS");
                    }
                    return description;
                }));
        HostId called = coordinator;
        return call.thenApply(description -> {
            describedEpoch = Math.max(describedEpoch, description.getSchema().getEpoch());
            coordinatorCaughtUp |= Objects.equals(called, coordinator);
            return description;
        });
    }

    private CompletableFuture<List<String>> applyChanges(List<SchemaChange> changes, boolean dryRun) {
        if (changes.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        ApplySchemaChangesRequest request = ApplySchemaChangesRequest.newBuilder()
                .addAllChanges(changes)
                .setDryRun(dryRun)
                .setAgreedEpoch(agreedEpoch)
                .addAllBulkTableIds(bulkTableIds)
                .build();
        return callCoordinator(endpoint -> agents.applySchemaChanges(endpoint, request))
                .thenCompose(response -> response.hasUnsentEntry()
                        ? relayEntry(response.getUnsentEntry()).thenApply(applied -> response.getRejectionsList())
                        : CompletableFuture.completedFuture(response.getRejectionsList()));
    }

    /** Completes once the coordinator has applied the entry. A node whose call fails fetches the entry from another node. */
    private CompletableFuture<?> relayEntry(BulkEntry entry) {
        LOGGER.info(
                "Passing the schema of epoch {} to the nodes, in {} bytes",
                entry.getEpoch(),
                entry.getSerializedSize());
        for (HostId hostId : Sets.difference(nodes.getAnsweringNodes(), nodes.getAvailableCmsMembers())) {
            loop.onCompletion(
                    budget.sendRequest(
                            entry.getSerializedSize(),
                            () -> nodes.callNode(hostId, endpoint -> agents.appendBulkEntry(endpoint, entry))),
                    appended -> {},
                    failure -> LOGGER.info(
                            "Node {} must fetch epoch {} itself: {}", hostId, entry.getEpoch(), failure.getMessage()));
        }
        BulkEntry reference = entry.toBuilder().clearCompressedLogState().build();
        return callCoordinator(endpoint -> agents.awaitBulkEntry(endpoint, reference));
    }

    private TableInspection checkBuilds(HostId hostId, TableInspection inspection) {
        if (inspection.getFailedBuildsCount() > 0) {
            throw new AgentException(
                    AgentException.Kind.REFUSED,
                    "Node " + nodes.getState(hostId).getAddress() + " failed to build the indexes "
                            + inspection.getFailedBuildsList() + "; its log gives the cause");
        }
        changeCount++;
        return inspection;
    }

    private static InspectTablesRequest.Builder createInspection(Collection<TableId> tableIds, Epoch epoch) {
        return InspectTablesRequest.newBuilder()
                .setMinimumEpoch(epoch.value())
                .addAllTableIds(tableIds.stream().map(TableId::toBytes).toList());
    }

    /** One call of {@link #reconcileSchema}. */
    private final class Reconciliation {
        private final Collection<String> keyspaces;
        private final Step step;
        private int roundCount;
        private int lowestChangeCount = Integer.MAX_VALUE;
        private int roundsWithoutProgress;

        Reconciliation(Collection<String> keyspaces, Step step) {
            this.keyspaces = keyspaces;
            this.step = step;
        }

        CompletableFuture<Epoch> runRounds() {
            return LoopFutures.repeatCall(
                            loop, () -> nodes.retryCall(this::runRound), round -> round.changeCount() == 0)
                    .thenApply(Round::epoch);
        }

        private CompletableFuture<Round> runRound() {
            return readSchema(keyspaces, roundsWithoutProgress > 0).thenCompose(description -> {
                List<SchemaChange> changes = step.deriveChanges(new SchemaIndex(description.getSchema()));
                Round round = new Round(new Epoch(description.getSchema().getEpoch()), changes.size());
                return applyChanges(changes, false).thenCompose(rejections -> finishRound(round, rejections));
            });
        }

        private CompletableFuture<Round> finishRound(Round round, List<String> rejections) {
            blockedByRangeMovement =
                    rejections.stream().anyMatch(rejection -> rejection.contains(RANGE_MOVEMENT_REJECTION));
            if (blockedByRangeMovement) {
                return LoopFutures.createTimer(loop, RANGE_MOVEMENT_POLL_INTERVAL)
                        .thenApply(delay -> round);
            }
            if (rejections.stream().anyMatch(rejection -> rejection.contains(WriteBlock.DROP_LEASE_EXPIRED))) {
                throw new DropLeaseExpiredException(String.join("; ", rejections));
            }
            if (!rejections.isEmpty()) {
                throw new TargetChangedException(String.join("; ", rejections));
            }
            roundCount++;
            changeCount++;
            roundsWithoutProgress = round.changeCount() < lowestChangeCount ? 0 : roundsWithoutProgress + 1;
            lowestChangeCount = Math.min(lowestChangeCount, round.changeCount());
            if (roundsWithoutProgress == MAX_ROUNDS_WITHOUT_PROGRESS) {
                throw new TargetChangedException("The schema of the keyspaces " + keyspaces + " still needs "
                        + round.changeCount() + " changes after " + MAX_ROUNDS_WITHOUT_PROGRESS + " attempts");
            }
            // This lets other clients' schema changes through, and a newer agreement may allow a bulk entry.
            return roundCount > 1 && round.changeCount() > 0
                    ? nodes.retryCall(() -> readSchema(List.of(), false))
                            .thenCompose(description ->
                                    awaitEpoch(new Epoch(description.getSchema().getEpoch())))
                            .thenApply(agreed -> round)
                    : CompletableFuture.completedFuture(round);
        }
    }
}
