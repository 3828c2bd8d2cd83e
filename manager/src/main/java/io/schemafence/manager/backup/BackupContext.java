package io.schemafence.manager.backup;

import com.google.protobuf.ByteString;
import io.schemafence.manager.continuous.LogRequests;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.ObjectSeries;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.protocol.plugin.BackupProtocol;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupParameters;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.Pins;
import io.schemafence.repository.catalog.ReuseSources;
import io.schemafence.repository.manifest.ReferencedObjects;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One manager's run of one backup: its parameters, its event loop and what its pins let it reuse. */
final class BackupContext {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupContext.class);

    final BackupDependencies dependencies;
    final BackupId id;
    /** The backup itself, or the series of a recovery point. */
    final WriterId writerId;

    final BackupParameters parameters;
    final EventLoop loop;
    final WaitPolicy waits;
    private final CatalogState state;
    private final List<BackupEntry> predecessors;
    private final LogRequests logRequests;
    private final Duration remainingTime;
    private final Duration retention;
    private final Map<BackupId, Map<ByteString, BlobReference>> pinnedNodeManifests = new HashMap<>();
    private final Set<Long> earlierRunIds = new HashSet<>();
    private final List<SchemaReference> pinnedSchemas = new ArrayList<>();
    private final Set<String> suspectKeys = ConcurrentHashMap.newKeySet();
    private final List<ObjectSeries> suspectSeries = new ArrayList<>();

    /**
     * Reads the root manifests of the pinned backups.
     *
     * @param state a state in which this manager holds the backup's lease
     * @param remainingTime the time from now until the backup's deadline
     * @param previousPoint for a recovery point, an earlier one of its series, whose schema it may reuse
     */
    BackupContext(
            BackupDependencies dependencies,
            BackupId id,
            CatalogState state,
            Duration remainingTime,
            Optional<BackupEntry> previousPoint) {
        writerId = id.isPoint() ? state.getSeriesOfPoint(id).id() : id;
        predecessors = Stream.concat(previousPoint.stream(), state.getPinnedBackups(id).stream())
                .toList();
        this.dependencies = dependencies;
        this.id = id;
        this.state = state;
        this.remainingTime = remainingTime;
        retention = estimateRetention(
                state.listBackups(), state.getBackup(id).start().time());
        parameters = state.getBackup(id).parameters();
        logRequests = new LogRequests(state, dependencies.rootManifests()::readManifest);
        waits = new WaitPolicy(
                dependencies.settings(),
                !state.reuse().pins().getOrDefault(id, Pins.NONE).sessions().isEmpty()
                        && !parameters.requireAllReplicas()
                        && !state.getBackup(id).isSafetyBackup());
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

    /** Reads the catalog, because another manager may have started a restore before {@code metadata} was captured. */
    RestoreOverlap findRestoreOverlap(CapturedMetadata metadata, List<NodeSnapshot> snapshots) {
        return RestoreOverlap.findOverlap(
                metadata,
                parameters.selection(),
                RestoreOverlap.computeStartEpoch(getRequestEpoch(), snapshots),
                RestoreOverlap.findPlannedTables(state, dependencies.catalog().read()));
    }

    /** Must follow {@link #findRestoreOverlap} of the same {@code metadata}. */
    List<DroppedByRestore> findTablesDroppedByRestores(CapturedMetadata metadata) {
        return DroppedByRestore.findTables(
                state, dependencies.catalog().getCachedState(), metadata.schema(), parameters.selection());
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

    /** Returns the operator's current cap on each node's upload rate, or 0 for none. */
    long getRateLimit() {
        return Objects.requireNonNullElse(
                dependencies.catalog().getCachedState().rateLimitBytesPerSecond(), 0L);
    }

    StartAttemptRequest createStartRequest(HostId hostId, AttemptId attemptId) {
        ReuseSources sources = state.getReuseSources(id, hostId);
        StartAttemptRequest.Builder request = StartAttemptRequest.newBuilder();
        if (id.isPoint()) {
            request.setPointSeriesId(writerId.value());
        }
        if (logRequests.isLogEnabled()) {
            state.getPinnedSessions(id).forEach(session -> request.addSessionIds(session.value()));
            request.setLogConfiguration(logRequests.createRequest(hostId));
        }
        return request.setBackupId(id.value())
                .setAttemptId(attemptId.value())
                .setProtocolVersion(BackupProtocol.VERSION)
                .setGeneration(state.findLease(id).orElseThrow().generation())
                .setHostId(hostId.toBytes())
                .addAllIncludes(parameters.selection().includes())
                .addAllExcludes(parameters.selection().excludes())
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
                        Math.max(1, remainingTime.minus(loop.getTime()).toMillis()))
                .setMaxBytesPerSecond(getRateLimit())
                .setBackupIntervalMillis(computeIntervalMillis(sources))
                .setAllowPackCopies(!id.isPoint())
                .setRetentionMillis(retention.toMillis())
                .build();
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
