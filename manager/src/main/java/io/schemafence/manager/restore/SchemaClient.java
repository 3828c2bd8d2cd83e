package io.schemafence.manager.restore;

import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.schemafence.manager.operation.ConcurrentTasks;
import io.schemafence.manager.restore.plan.SchemaIndex;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.schema.ApplySchemaChangesRequest;
import io.schemafence.protocol.schema.DescribeSchemaRequest;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.protocol.schema.InspectTablesRequest;
import io.schemafence.protocol.schema.NodeSchemaChangesGrpc;
import io.schemafence.protocol.schema.NodeSchemaChangesGrpc.NodeSchemaChangesBlockingStub;
import io.schemafence.protocol.schema.ReadGrantsRequest;
import io.schemafence.protocol.schema.RebuildViewsRequest;
import io.schemafence.protocol.schema.ReserveTableCapacityRequest;
import io.schemafence.protocol.schema.SchemaChange;
import io.schemafence.protocol.schema.SchemaDescription;
import io.schemafence.protocol.schema.TableInspection;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the schema calls of one restore, and retries them while nodes or agents restart. Thread-safe. */
final class SchemaClient {
    private static final Logger LOGGER = LoggerFactory.getLogger(SchemaClient.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration APPLY_TIMEOUT = Duration.ofMinutes(10);
    private static final Set<Status.Code> PERMANENT_FAILURES = Set.of(
            Status.Code.INVALID_ARGUMENT,
            Status.Code.FAILED_PRECONDITION,
            Status.Code.UNIMPLEMENTED,
            Status.Code.RESOURCE_EXHAUSTED);
    private static final long RETRY_DELAY_MILLIS = 500;
    private static final int MAX_CONCURRENT_CALLS = 32;
    private static final int MAX_ROUNDS_WITHOUT_PROGRESS = 10;

    private final List<String> endpoints;
    private final Function<String, Channel> channels;
    private final Duration retryTimeout;
    private final AtomicLong agreedEpoch = new AtomicLong();
    /** The index of the node that last answered as a CMS member. */
    private int coordinatorIndex;

    private boolean coordinatorCaughtUp;

    private record Round(Epoch epoch, int changeCount) {}

    SchemaClient(List<String> endpoints, Function<String, Channel> channels, Duration retryTimeout) {
        this.endpoints = endpoints;
        this.channels = channels;
        this.retryTimeout = retryTimeout;
    }

    SchemaDescription describeSchema(Collection<String> keyspaces) throws InterruptedException {
        return callWithRetry(() -> describeOnCmsMember(keyspaces));
    }

    /** Returns the restore ID that each marked table names, as one node sees them. Needs no CMS quorum. */
    Map<String, String> readFillMarks() {
        return endpoints.isEmpty()
                ? Map.of()
                : createStub(endpoints.get(0), CALL_TIMEOUT)
                        .describeSchema(DescribeSchemaRequest.getDefaultInstance())
                        .getFillingRestoreIdsMap();
    }

    /** Returns the reasons for which the target would reject {@code changes}. */
    List<String> validateChanges(List<SchemaChange> changes) throws InterruptedException {
        return callWithRetry(() -> applyChanges(changes, true));
    }

    /** Commits the changes that {@code step} derives from the schema until it derives none, and returns that epoch. */
    Epoch reconcileSchema(Collection<String> keyspaces, Function<SchemaIndex, List<SchemaChange>> step)
            throws InterruptedException {
        int previousCount = Integer.MAX_VALUE;
        int roundsWithoutProgress = 0;
        while (roundsWithoutProgress < MAX_ROUNDS_WITHOUT_PROGRESS) {
            Round round = callWithRetry(() -> runRound(keyspaces, step));
            if (round.changeCount() == 0) {
                return round.epoch();
            }
            if (previousCount != Integer.MAX_VALUE) {
                // The first round could not use one log entry, which a newer agreement may allow.
                awaitAgreement();
            }
            roundsWithoutProgress = round.changeCount() < previousCount ? 0 : roundsWithoutProgress + 1;
            previousCount = round.changeCount();
        }
        throw new IllegalStateException("The schema of the keyspaces " + keyspaces + " still needs " + previousCount
                + " changes after " + MAX_ROUNDS_WITHOUT_PROGRESS + " attempts");
    }

    Set<TableId> findNonEmptyTables(Collection<TableId> tableIds, Epoch epoch) throws InterruptedException {
        Set<TableId> nonEmptyIds = ConcurrentHashMap.newKeySet();
        ConcurrentTasks.runForEach(endpoints, MAX_CONCURRENT_CALLS, endpoint -> {
            inspectTables(endpoint, tableIds, epoch, false)
                    .getNonEmptyTableIdsList()
                    .forEach(id -> nonEmptyIds.add(TableId.fromBytes(id)));
        });
        return nonEmptyIds;
    }

    /** Returns when every node has applied the changes that were committed before the call. */
    void awaitAgreement() throws InterruptedException {
        awaitBuilds(List.of(), new Epoch(describeSchema(List.of()).getSchema().getEpoch()));
    }

    /** Returns when every node has built the indexes and views that the tables have at {@code epoch}. */
    void awaitBuilds(Collection<TableId> tableIds, Epoch epoch) throws InterruptedException {
        ConcurrentTasks.runForEach(endpoints, MAX_CONCURRENT_CALLS, endpoint -> {
            TableInspection inspection;
            do {
                inspection = inspectTables(endpoint, tableIds, epoch, true);
                if (inspection.getFailedBuildsCount() > 0) {
                    throw new IllegalStateException("The node of agent " + endpoint + " failed to build the indexes "
                            + inspection.getFailedBuildsList() + "; its log gives the cause");
                }
            } while (inspection.getPendingBuildsCount() > 0);
        });
        agreedEpoch.accumulateAndGet(epoch.value(), Math::max);
    }

    void reserveTableCapacity(int tableCount) throws InterruptedException {
        ReserveTableCapacityRequest request = ReserveTableCapacityRequest.newBuilder()
                .setTableCount(tableCount)
                .build();
        ConcurrentTasks.runForEach(endpoints, MAX_CONCURRENT_CALLS, endpoint -> {
            callWithRetry(() -> createStub(endpoint, CALL_TIMEOUT).reserveTableCapacity(request));
        });
    }

    void rebuildViews(Collection<TableId> baseTableIds) throws InterruptedException {
        RebuildViewsRequest request = RebuildViewsRequest.newBuilder()
                .addAllBaseTableIds(baseTableIds.stream().map(TableId::toBytes).toList())
                .build();
        ConcurrentTasks.runForEach(endpoints, MAX_CONCURRENT_CALLS, endpoint -> {
            callWithRetry(() -> createStub(endpoint, APPLY_TIMEOUT).rebuildViews(request));
        });
    }

    Grants readGrants(Collection<String> resources) throws InterruptedException {
        ReadGrantsRequest request =
                ReadGrantsRequest.newBuilder().addAllResources(resources).build();
        return callWithRetry(() -> createStub(getCoordinator(), APPLY_TIMEOUT).readGrants(request));
    }

    void writeGrants(Grants grants) throws InterruptedException {
        callWithRetry(() -> createStub(getCoordinator(), APPLY_TIMEOUT).writeGrants(grants));
    }

    private Round runRound(Collection<String> keyspaces, Function<SchemaIndex, List<SchemaChange>> step) {
        SchemaDescription description = describeOnCmsMember(keyspaces);
        List<SchemaChange> changes = step.apply(new SchemaIndex(description.getSchema()));
        List<String> rejections = changes.isEmpty() ? List.of() : applyChanges(changes, false);
        if (!rejections.isEmpty()) {
            throw new IllegalStateException(String.join("; ", rejections));
        }
        return new Round(new Epoch(description.getSchema().getEpoch()), changes.size());
    }

    private List<String> applyChanges(List<SchemaChange> changes, boolean dryRun) {
        return createStub(getCoordinator(), APPLY_TIMEOUT)
                .applySchemaChanges(ApplySchemaChangesRequest.newBuilder()
                        .addAllChanges(changes)
                        .setDryRun(dryRun)
                        .setAgreedEpoch(agreedEpoch.get())
                        .build())
                .getRejectionsList();
    }

    /** Only a new coordinator must catch up: the last one has committed this restore's changes itself. */
    private synchronized SchemaDescription describeOnCmsMember(Collection<String> keyspaces) {
        DescribeSchemaRequest.Builder request =
                DescribeSchemaRequest.newBuilder().addAllKeyspaces(keyspaces).setOmitFillingRestoreIds(true);
        StatusRuntimeException failure =
                Status.UNAVAILABLE.withDescription("No node is a CMS member").asRuntimeException();
        for (int attempt = 0; attempt < endpoints.size(); attempt++) {
            try {
                SchemaDescription description = createStub(getCoordinator(), CALL_TIMEOUT)
                        .describeSchema(request.setCatchUp(!coordinatorCaughtUp).build());
                if (description.getCmsMember()) {
                    coordinatorCaughtUp = true;
                    return description;
                }
            } catch (StatusRuntimeException e) {
                failure = e;
            }
            coordinatorIndex = (coordinatorIndex + 1) % endpoints.size();
            coordinatorCaughtUp = false;
        }
        throw failure;
    }

    private synchronized String getCoordinator() {
        return endpoints.get(coordinatorIndex);
    }

    private TableInspection inspectTables(
            String endpoint, Collection<TableId> tableIds, Epoch epoch, boolean awaitBuilds)
            throws InterruptedException {
        InspectTablesRequest request = InspectTablesRequest.newBuilder()
                .setMinimumEpoch(epoch.value())
                .addAllTableIds(tableIds.stream().map(TableId::toBytes).toList())
                .setAwaitBuilds(awaitBuilds)
                .build();
        return callWithRetry(() -> createStub(endpoint, CALL_TIMEOUT).inspectTables(request));
    }

    private NodeSchemaChangesBlockingStub createStub(String endpoint, Duration timeout) {
        return NodeSchemaChangesGrpc.newBlockingStub(channels.apply(endpoint)).withDeadlineAfter(timeout);
    }

    private <T> T callWithRetry(Supplier<T> call) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
        while (true) {
            try {
                return call.get();
            } catch (StatusRuntimeException e) {
                if (PERMANENT_FAILURES.contains(e.getStatus().getCode()) || System.nanoTime() - deadlineNanos >= 0) {
                    throw e;
                }
                LOGGER.debug("Retrying a schema call", e);
                Thread.sleep(RETRY_DELAY_MILLIS);
            }
        }
    }
}
