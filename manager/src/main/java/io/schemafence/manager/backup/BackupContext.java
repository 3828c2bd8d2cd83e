package io.schemafence.manager.backup;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.schemafence.manager.continuous.LogRequests;
import io.schemafence.manager.coverage.LossRecorder;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.ObjectSeries;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.protocol.plugin.BackupProtocol;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupParameters;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ReuseSources;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.verify.LostObjects;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One manager's run of one backup: its parameters, its event loop and what its pins let it reuse. */
final class BackupContext {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupContext.class);
    /** The listing pages that all nodes together may read for one backup. Tests set 0, as in a large cluster. */
    private static final int AUDIT_PAGE_BUDGET = Integer.getInteger("schemafence.audit_page_budget", 32);

    /** The time to which a recovery point's uploads are paced. It adds to the age of the newest point. */
    private static final long POINT_UPLOAD_MILLIS = 3_000;

    /** For all nodes together. An agent stores a larger manifest by itself. */
    private static final int MAX_EMBEDDED_MANIFEST_BYTES = 8 << 20;

    final BackupDependencies dependencies;
    final BackupId id;
    final String managerId;
    /** The backup itself, or the series of a recovery point. */
    final WriterId writerId;

    final BackupParameters parameters;
    final EventLoop loop;
    final WaitPolicy waits;
    private final CatalogState state;
    private final List<BackupEntry> predecessors;
    private final LogRequests logRequests;
    private final Duration remainingTime;
    private final boolean hasOptionalCuts;
    private final Duration requestAge;
    private final Duration retention;
    private final Map<BackupId, Map<ByteString, BlobReference>> pinnedNodeManifests = new HashMap<>();
    private final Set<Long> earlierRunIds = new HashSet<>();
    private final List<SchemaReference> pinnedSchemas = new ArrayList<>();
    private final Set<ByteString> savedViewIds = new HashSet<>();
    private final Set<String> suspectKeys = ConcurrentHashMap.newKeySet();
    private final List<ObjectSeries> suspectSeries = new ArrayList<>();
    private CompletableFuture<Boolean> startCreated = CompletableFuture.completedFuture(true);
    private CompletableFuture<Boolean> startDurable = startCreated;

    /**
     * Reads the root manifests of the pinned backups.
     *
     * @param state a state in which this manager holds the backup's lease
     * @param requestAge the time from the request until now
     * @param remainingTime the time from now until the backup's deadline
     * @param previousPoint for a recovery point, an earlier one of its series, whose schema it may reuse
     */
    BackupContext(
            BackupDependencies dependencies,
            BackupId id,
            CatalogState state,
            Duration requestAge,
            Duration remainingTime,
            Optional<BackupEntry> previousPoint) {
        writerId = id.isPoint() ? state.getSeriesOfPoint(id).id() : id;
        predecessors = Stream.concat(previousPoint.stream(), state.getPinnedBackups(id).stream())
                .toList();
        this.dependencies = dependencies;
        this.id = id;
        this.state = state;
        this.requestAge = requestAge;
        this.remainingTime = remainingTime;
        retention = estimateRetention(
                state.listBackups(), state.getBackup(id).start().time());
        parameters = state.getBackup(id).parameters();
        logRequests = new LogRequests(state, dependencies.rootManifests()::readManifest);
        waits = new WaitPolicy(dependencies.settings(), WaitPolicy.hasShortWaits(state, id));
        hasOptionalCuts = WaitPolicy.hasOptionalCuts(state, id);
        managerId = state.findLease(id).orElseThrow().managerId();
        loop = new EventLoop(dependencies.taskQueues().get());
        predecessors.forEach(this::readPinnedBackup);
    }

    boolean isPastDeadline() {
        return loop.hasElapsed(remainingTime, Duration.ZERO);
    }

    /**
     * Returns the newest epoch that is known to precede the request. The node that was asked at the request may lag
     * behind the schema of a backup that had been committed by then.
     */
    Epoch getRequestEpoch() {
        return pinnedSchemas.stream()
                .map(schema -> new Epoch(schema.getEpoch()))
                .reduce(parameters.requestEpoch(), Epoch::max);
    }

    /** Makes this run overlap the append of its start record. The loop throws once that record has lost its position. */
    void overlapStart(BackupStart start) {
        startCreated = start.created;
        startDurable = start.durable;
        loop.onCompletion(start.durable, BackupContext::requireStart, failure -> requireStart(false));
    }

    /** Waits until cleanup knows the backup, so that objects may be written under its ID. */
    void awaitStartRecord() throws InterruptedException {
        requireStart(awaitResult(startCreated));
    }

    /** Waits until the start record has its mirror. A root manifest without that record would look like a lost record. */
    void awaitDurableStart() throws InterruptedException {
        requireStart(awaitResult(startDurable));
    }

    private static void requireStart(boolean isStarted) {
        checkState(isStarted, "the start record did not get its position");
    }

    <T> T awaitResult(CompletableFuture<T> future) throws InterruptedException {
        return LoopFutures.awaitResult(loop, future);
    }

    /** Returns the time from the request to {@code loopTime}. */
    long toRequestMillis(Duration loopTime) {
        return requestAge.plus(loopTime).toMillis();
    }

    /** Returns a state with every record that precedes this call, usually after one round of requests. */
    CompletableFuture<CatalogState> readCatalog() {
        return startCreated.thenCompose(
                unused -> dependencies.catalog().readAsync(state, dependencies.storeExecutor()));
    }

    /** Compares {@code root} with the backup or recovery point before this one. */
    CompletableFuture<LossRecorder.Report> checkLosses(RootManifest root) {
        // A recovery point has the position of the last record before it.
        long endPosition = state.getBackup(id).start().position() + (writerId.equals(id) ? 0 : 1);
        return CompletableFuture.supplyAsync(
                () -> dependencies
                        .createLossRecorder()
                        .checkSource(dependencies.catalog().getCachedState(), root, endPosition),
                dependencies.storeExecutor());
    }

    /** Returns those of {@code keys} that the store has lost, after one round of requests. */
    CompletableFuture<List<String>> findLostKeys(List<String> keys) {
        return LoopFutures.collectResults(keys.stream()
                        .map(key -> CompletableFuture.supplyAsync(
                                () -> LostObjects.findLostKeys(dependencies.store(), List.of(key)),
                                dependencies.storeExecutor()))
                        .toList())
                .thenApply(results -> results.stream().flatMap(List::stream).toList());
    }

    /** Returns whether new snapshots would save a table whole that a restore was filling. */
    boolean mayMissEndOfRestore(CapturedMetadata metadata, List<NodeSnapshot> snapshots) {
        return findRestoreOverlap(metadata, snapshots, Map.of()).needsNewSnapshots();
    }

    /** {@code current} must have been read after {@code metadata} was captured. */
    RestoreOverlap findRestoreOverlap(CapturedMetadata metadata, List<NodeSnapshot> snapshots, CatalogState current) {
        return findRestoreOverlap(metadata, snapshots, RestoreOverlap.findPlannedTables(state, current));
    }

    private RestoreOverlap findRestoreOverlap(
            CapturedMetadata metadata, List<NodeSnapshot> snapshots, Map<ByteString, String> plannedTables) {
        return RestoreOverlap.findOverlap(
                metadata,
                parameters.selection(),
                RestoreOverlap.computeStartEpoch(getRequestEpoch(), snapshots),
                plannedTables);
    }

    /** {@code current} must have been read after {@code metadata} was captured. */
    List<DroppedByRestore> findTablesDroppedByRestores(CapturedMetadata metadata, CatalogState current) {
        return DroppedByRestore.findTables(state, current, metadata.schema(), parameters.selection());
    }

    /** Returns the schema epoch of the oldest source that may stand in for a table which this recovery point omits, or 0 for a backup. */
    long getOldestSubstituteEpoch() {
        return writerId.equals(id)
                ? 0
                : pinnedSchemas.stream()
                        .mapToLong(SchemaReference::getEpoch)
                        .min()
                        .orElse(0);
    }

    /** Returns the runs of plugins that are known to have started before this backup. */
    Set<Long> getEarlierRunIds() {
        return Set.copyOf(earlierRunIds);
    }

    /** Returns the nodes without which the previous backup ended. */
    Set<HostId> getPreviouslyMissingNodes() {
        return predecessors.stream()
                .limit(1)
                .flatMap(backup -> backup.requireResult().getMissingHostIds().stream())
                .collect(Collectors.toSet());
    }

    /** Returns the newest pinned schema, unless it is known to be damaged. Any thread may call this. */
    Optional<SchemaReference> findPinnedSchema() {
        return pinnedSchemas.stream()
                .findFirst()
                .filter(schema -> schema.getLayersList().stream()
                        .noneMatch(layer -> state.reuse()
                                .damagedKeys()
                                .containsKey(layer.getDefinitions().getKey())));
    }

    /** Notes objects of earlier backups that may be damaged. Any thread may call this. */
    void addSuspectKeys(List<String> keys) {
        suspectKeys.addAll(keys);
    }

    /** Notes the objects of earlier backups that a node could not reuse. */
    void addSuspectObjects(NodeManifest manifest) {
        suspectSeries.addAll(manifest.getUnusableObjects().getSeriesList());
        suspectKeys.addAll(manifest.getUnusableObjects().getManifestKeysList());
    }

    /** Returns the objects of earlier backups that this run found missing or unreadable. */
    ReferencedObjects getSuspectObjects() {
        ReferencedObjects objects = ReferencedObjects.ofKeys(suspectKeys);
        objects.addSeries(suspectSeries);
        return objects;
    }

    /**
     * Has later attempts save the rows of the selected views that no restore can build, and returns whether the earlier ones lack
     * any. A recovery point does without them.
     */
    boolean addRejectedViews(CapturedMetadata metadata) {
        return !id.isPoint()
                && savedViewIds.addAll(metadata.schema().listViews().stream()
                        .filter(view -> metadata.findTable(view.getId(), parameters.selection())
                                        .isPresent()
                                && metadata.findRejection(view).isPresent())
                        .map(TableDefinition::getId)
                        .toList());
    }

    /** Returns the operator's current cap on each node's upload rate, or 0 for none. */
    long getRateLimit() {
        return Objects.requireNonNullElse(
                dependencies.catalog().getCachedState().rateLimitBytesPerSecond(), 0L);
    }

    /**
     * Returns the arguments, other than the attempt's ID, for one of {@code nodeCount} nodes.
     *
     * @param isOptional whether coverage may hold without the node
     */
    StartAttemptRequest.Builder createStartRequest(HostId hostId, int nodeCount, boolean isOptional) {
        ReuseSources sources = state.getReuseSources(id, hostId);
        StartAttemptRequest.Builder request = StartAttemptRequest.newBuilder();
        if (id.isPoint()) {
            request.setPointSeriesId(writerId.value());
        }
        if (logRequests.isLogEnabled()) {
            state.getPinnedSessions(id).forEach(session -> request.addSessionIds(session.value()));
            request.setLogConfiguration(logRequests.createRequest(hostId));
        }
        request.addAllSavedViewIds(savedViewIds);
        if (isOptional && hasOptionalCuts) {
            request.setMaxPinBytes(WaitPolicy.MAX_PIN_BYTES);
        }
        // Otherwise the node may wait long for others, and should then count even if it dies: see NodeAudit.
        if (isOptional && waits.shortWaits() && isLargeCluster(nodeCount)) {
            request.setMaxEmbeddedManifestBytes(MAX_EMBEDDED_MANIFEST_BYTES / nodeCount);
        }
        return request.setBackupId(id.value())
                .setStartUnconfirmed(!startCreated.getNow(false))
                .setAuditPageBudget(AUDIT_PAGE_BUDGET / nodeCount)
                .setProtocolVersion(BackupProtocol.VERSION)
                .setGeneration(state.findLease(id).orElseThrow().generation())
                .setHostId(hostId.toBytes())
                .addAllIncludes(parameters.selection().includes())
                .addAllExcludes(parameters.selection().excludes())
                .addAllAlternatives(parameters.selection().describeAlternatives())
                .setExcludesOtherCase(true)
                .addAllBaseManifests(sources.baseBackups().stream()
                        .map(base -> pinnedNodeManifests
                                .getOrDefault(base.id(), Map.of())
                                .get(hostId.toBytes()))
                        .filter(Objects::nonNull)
                        .toList())
                .addAllResumableBackupIds(
                        sources.partialUploads().stream().map(BackupId::value).toList())
                .addAllDamagedKeys(sources.damagedKeys())
                .setTimeoutMillis(
                        id.isPoint()
                                ? POINT_UPLOAD_MILLIS
                                : Math.max(
                                        1, remainingTime.minus(loop.getTime()).toMillis()))
                .setMaxBytesPerSecond(getRateLimit())
                .setBackupIntervalMillis(computeIntervalMillis(sources))
                .setAllowPackCopies(!id.isPoint())
                .setRetentionMillis(retention.toMillis());
    }

    /** Returns whether the number of requests limits a backup of {@code nodeCount} nodes, rather than their latency. */
    static boolean isLargeCluster(int nodeCount) {
        return nodeCount > AUDIT_PAGE_BUDGET;
    }

    /** Returns twice the median age of {@code backups}, which a few held or yearly ones do not change. */
    private static Duration estimateRetention(List<BackupEntry> backups, Instant now) {
        return backups.stream()
                .map(backup -> Duration.between(backup.start().time(), now).abs())
                .sorted()
                .skip(backups.size() / 2)
                .findFirst()
                .orElse(Duration.ZERO)
                .multipliedBy(2);
    }

    private long computeIntervalMillis(ReuseSources sources) {
        return sources.baseBackups().stream()
                .filter(base -> base.parameters().selection().isWholeCluster())
                .findFirst()
                .map(base -> Duration.between(
                                base.start().time(), state.getBackup(id).start().time())
                        .toMillis())
                .orElse(0L);
    }

    private void readPinnedBackup(BackupEntry pinned) {
        try {
            RootManifest manifest = dependencies
                    .rootManifests()
                    .readManifest(pinned.requireResult().rootManifest());
            pinnedNodeManifests.put(
                    pinned.id(),
                    manifest.getNodesList().stream()
                            .collect(Collectors.toMap(node -> node.getNode().getHostId(), SavedNode::getManifest)));
            manifest.getNodesList().forEach(node -> earlierRunIds.add(node.getRunId()));
            if (manifest.hasSchema()) {
                pinnedSchemas.add(manifest.getSchema());
            }
        } catch (ObjectNotFoundException | CorruptObjectException e) {
            suspectKeys.add(pinned.requireResult().rootManifest().getKey());
            LOGGER.warn("Backup {} reuses nothing of backup {}: {}", id, pinned.id(), e.getMessage());
        }
    }
}
