package io.schemafence.plugin.replica;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.schema.LoggedStatement;
import io.schemafence.plugin.schema.MetadataLogReader;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.LogSummary;
import io.schemafence.protocol.plugin.RingEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.apache.cassandra.audit.AuditLogEntryType;
import org.apache.cassandra.locator.NetworkTopologyStrategy;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.ReplicationParams;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.Transformation;
import org.apache.cassandra.tcm.membership.NodeId;
import org.apache.cassandra.tcm.sequences.LeaveStreams;
import org.apache.cassandra.tcm.transformations.ApplyPlacementDeltas;
import org.apache.cassandra.tcm.transformations.Assassinate;
import org.apache.cassandra.tcm.transformations.PrepareJoin;
import org.apache.cassandra.tcm.transformations.PrepareLeave;
import org.apache.cassandra.tcm.transformations.PrepareMove;
import org.apache.cassandra.tcm.transformations.PrepareReplace;
import org.apache.cassandra.tcm.transformations.UnsafeJoin;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Advances a {@link LogSummary} by log entries, and collects the events that leave gaps on this node. It executes no
 * entry and loads no past metadata, so names and addresses are resolved in one current metadata. Not thread-safe.
 */
final class LogAnalysis {
    private static final Set<DataGap.Cause> UNSTREAMED_CAUSES =
            Set.of(DataGap.Cause.REPLACED_NODE, DataGap.Cause.NODE_REMOVED, DataGap.Cause.JOINED_WITHOUT_STREAMING);

    private final List<RingEvent> localEvents = new ArrayList<>();
    private final Set<String> changedKeyspaces = new HashSet<>();
    private final LogSummary.Builder summary;
    private final ClusterMetadata metadata;
    private final StreamSources sources;
    private boolean hasMovedReads;

    /** No entry may be newer than {@code metadata}. */
    LogAnalysis(LogSummary summary, ClusterMetadata metadata, StreamSources sources) {
        this.sources = sources;
        this.summary = summary.toBuilder();
        this.metadata = metadata;
    }

    long getEpoch() {
        return summary.getEpoch();
    }

    /** Returns whether the result depends on the peers' current gaps, so that it must not be computed again after a restart. */
    boolean dependsOnGossip() {
        return hasMovedReads;
    }

    ClusterMetadata getMetadata() {
        return metadata;
    }

    /** Skips an entry that cannot be parsed, since a retry would fail in the same way. */
    void applyEntry(MetadataLogReader.LogEntry entry) {
        try {
            interpretEntry(entry);
        } catch (IOException | RuntimeException | AssertionError e) {
            if (localEvents.stream().noneMatch(LogAnalysis::isSkippedEntry)) {
                PluginThreads.logFailure("Cannot parse the metadata log entry at epoch " + entry.epoch(), e);
            }
            skipEntries(entry.epoch());
        }
    }

    /** Advances to {@code lastEpoch} over unknown entries, which may have left any gap. That event subsumes earlier ones of its kind. */
    void skipEntries(long lastEpoch) {
        localEvents.removeIf(LogAnalysis::isSkippedEntry);
        List<RingEvent> otherEvents = summary.getEventsList().stream()
                .filter(event -> !isSkippedEntry(event))
                .toList();
        summary.clearEvents().addAllEvents(otherEvents).setEpoch(lastEpoch);
        addClusterEvent(
                RingEvent.newBuilder()
                        .setCause(DataGap.Cause.LOG_UNREADABLE)
                        .setEpoch(lastEpoch)
                        .addAllKeyspaces(selectKeyspaces(replication -> true)),
                true);
    }

    private static boolean isSkippedEntry(RingEvent event) {
        return event.getCause() == DataGap.Cause.LOG_UNREADABLE;
    }

    private void interpretEntry(MetadataLogReader.LogEntry entry) throws IOException {
        RingEvent.Builder event = RingEvent.newBuilder().setEpoch(entry.epoch());
        switch (entry.kind()) {
            case SCHEMA_CHANGE ->
                LoggedStatement.parseEntry(entry.transformation())
                        .ifPresent(statement -> applyStatement(statement, entry.epoch()));
            case FORCE_SNAPSHOT -> recordBulkCreation(entry.epoch());
            case UNSAFE_JOIN,
                    ASSASSINATE,
                    PREPARE_JOIN,
                    PREPARE_REPLACE,
                    PREPARE_LEAVE,
                    PREPARE_MOVE,
                    MID_JOIN,
                    MID_REPLACE,
                    MID_LEAVE,
                    MID_MOVE -> applyRingChange(entry.kind().fromVersionedBytes(entry.transformation()), event);
            default -> {}
        }
        summary.setEpoch(entry.epoch());
    }

    /** Ends the analysis at the epoch of the metadata, whose replications an entry without a statement may have set. */
    LogSummary finishAnalysis() {
        Set<String> keyspaces = new HashSet<>();
        LocalReplica.streamKeyspaces(metadata).forEach(keyspace -> {
            keyspaces.add(keyspace.name);
            changeReplication(
                    keyspace.name,
                    getReplication(keyspace),
                    normalizeReplication(keyspace.params.replication),
                    getEpoch());
        });
        List.copyOf(Sets.difference(summary.getReplicationByKeyspaceMap().keySet(), keyspaces))
                .forEach(summary::removeReplicationByKeyspace);
        summary.getCreationEpochsMap().keySet().stream()
                .filter(id -> metadata.schema.getTableMetadata(TableId.fromString(id)) == null)
                .toList()
                .forEach(summary::removeCreationEpochs);
        return summary.build();
    }

    /** Returns the gaps that the entries have left in the tables that existed before them. */
    Map<TableId, TableGap> findGaps(LongUnaryOperator commitMillisByEpoch) {
        Function<String, ImmutableRangeSet<Long>> ownedRanges = LocalReplica.indexSharedRanges(metadata);
        Interner<TableGap> interner = Interners.newWeakInterner();
        Map<TableId, TableGap> gaps = new HashMap<>();
        for (RingEvent event : localEvents) {
            List<TableMetadata> tables = findOlderTables(event);
            long eventMillis = tables.isEmpty() ? 0 : commitMillisByEpoch.applyAsLong(event.getEpoch());
            for (TableMetadata table : tables) {
                TableGap gap = TableGap.forEvent(event, ownedRanges.apply(table.keyspace), eventMillis);
                if (!gap.isClosed()) {
                    gaps.compute(table.id, (id, open) -> interner.intern(open == null ? gap : open.addGap(gap)));
                }
            }
        }
        return gaps;
    }

    /** Returns the tables whose replication has changed. A rebuild closes no earlier gap of theirs, since it may copy from a new, empty replica. */
    List<TableId> listTablesWithChangedReplication() {
        return changedKeyspaces.stream()
                .flatMap(keyspace -> metadata.schema.maybeGetKeyspaceMetadata(keyspace).stream())
                .flatMap(keyspace -> Streams.stream(keyspace.tablesAndViews()))
                .map(table -> table.id)
                .toList();
    }

    /** Includes the keyspaces whose gaps are in ranges that the node has passed on since. */
    List<String> listKeyspacesWithEvents() {
        return localEvents.stream()
                .flatMap(event -> findOlderTables(event).stream())
                .map(table -> table.keyspace)
                .distinct()
                .toList();
    }

    /** Assumes that every past change of the ring has passed a gap to this node. */
    void inheritFromUnknownSources() {
        localEvents.add(RingEvent.newBuilder()
                .setCause(DataGap.Cause.INHERITED)
                .setEpoch(metadata.tokenMap.lastModified().getEpoch())
                .addAllKeyspaces(selectKeyspaces(replication -> true))
                .addAllRanges(TokenRanges.toRanges(TokenRanges.WHOLE_RING))
                .setLacksRepairedData(true)
                .build());
    }

    /** Returns whether this node took over ranges of existing tables without the data of their former replica. */
    boolean hasUnstreamedRanges() {
        return localEvents.stream()
                .anyMatch(event -> UNSTREAMED_CAUSES.contains(event.getCause())
                        && !findOlderTables(event).isEmpty());
    }

    /** Returns {@code role_loss_epoch} of a DataGapReport. Unlike a gap, it also shows an event from before the first user table. */
    static long findRoleLossEpoch(LogSummary log) {
        return log.getEventsList().stream()
                .filter(event -> UNSTREAMED_CAUSES.contains(event.getCause())
                        && event.getKeyspacesList().contains(SchemaConstants.AUTH_KEYSPACE_NAME))
                .mapToLong(RingEvent::getEpoch)
                .max()
                .orElse(0);
    }

    /** The nodes of a new cluster join without streaming, before it has a user table or a role of its own. */
    private List<TableMetadata> findOlderTables(RingEvent event) {
        List<TableMetadata> tables = LocalReplica.streamTables(metadata)
                .filter(table -> summary.getCreationEpochsOrDefault(table.id.toString(), 0) < event.getEpoch())
                .toList();
        Set<String> keyspaces = Set.copyOf(event.getKeyspacesList());
        return event.getCause() != DataGap.Cause.REPLICATION_CHANGED
                        && tables.stream().allMatch(table -> SchemaConstants.isSystemKeyspace(table.keyspace))
                ? List.of()
                : tables.stream()
                        .filter(table -> keyspaces.contains(table.keyspace))
                        .toList();
    }

    private void applyStatement(LoggedStatement statement, long epoch) {
        switch (statement.type()) {
            case CREATE_TABLE, CREATE_TABLE_LIKE, CREATE_VIEW ->
                metadata.schema
                        .maybeGetKeyspaceMetadata(statement.keyspace())
                        .map(keyspace -> keyspace.getTableOrViewNullable(statement.name()))
                        .ifPresent(table -> summary.putCreationEpochs(table.id.toString(), epoch));
            case DROP_KEYSPACE -> summary.removeReplicationByKeyspace(statement.keyspace());
            case CREATE_KEYSPACE, ALTER_KEYSPACE -> {
                if (!statement.replication().isEmpty()
                        && LocalReplica.streamKeyspaces(metadata)
                                .anyMatch(keyspace -> keyspace.name.equals(statement.keyspace()))) {
                    applyReplication(statement, epoch);
                }
            }
            default -> {}
        }
    }

    private void applyReplication(LoggedStatement statement, long epoch) {
        Optional<ReplicationParams> before = findReplication(statement.keyspace());
        Map<String, String> previousOptions =
                before.map(replication -> replication.asMap()).orElse(Map.of());
        // Cassandra expands 'replication_factor' to today's datacenters, some of which did not exist then.
        ReplicationParams after = ReplicationParams.fromMap(Maps.filterKeys(
                ReplicationParams.fromMapWithDefaults(
                                statement.replication(),
                                Maps.filterKeys(previousOptions, key -> !key.equals(ReplicationParams.CLASS)))
                        .asMap(),
                key -> statement.replication().containsKey(key)
                        || previousOptions.containsKey(key)
                        || !isFutureDatacenter(key)));
        if (statement.type() == AuditLogEntryType.CREATE_KEYSPACE) {
            // With IF NOT EXISTS, the loser of a race is logged too, and changes nothing.
            recordReplication(statement.keyspace(), before.orElse(after));
            return;
        }
        if (before.isEmpty()) {
            // The keyspace is older than the log, or no statement created it.
            addClusterEvent(
                    RingEvent.newBuilder()
                            .setCause(DataGap.Cause.REPLICATION_CHANGED)
                            .setEpoch(epoch)
                            .addKeyspaces(statement.keyspace()),
                    true);
        }
        changeReplication(statement.keyspace(), before.orElse(after), after, epoch);
    }

    private boolean isFutureDatacenter(String name) {
        return summary.getDatacentersCount() > 0
                && !summary.getDatacentersList().contains(name)
                && metadata.directory.knownDatacenters().contains(name);
    }

    private void changeReplication(String keyspace, ReplicationParams before, ReplicationParams after, long epoch) {
        if (!before.equals(after)) {
            ReplicationChange change = new ReplicationChange(
                    metadata,
                    before,
                    after,
                    RingEvent.newBuilder()
                            .setEpoch(epoch)
                            .addKeyspaces(keyspace)
                            .build(),
                    summary.getEventsList().stream()
                            .anyMatch(event -> event.getCause() == DataGap.Cause.REPLICATION_CHANGED
                                    && event.getKeyspacesList().contains(keyspace)));
            changedKeyspaces.add(keyspace);
            localEvents.replaceAll(event ->
                    event.getRebuildSuffices() && event.getKeyspacesList().contains(keyspace)
                            ? event.toBuilder().clearRebuildSuffices().build()
                            : event);
            localEvents.addAll(change.listLocalEvents());
            summary.addAllEvents(change.listInheritableEvents());
        }
        recordReplication(keyspace, after);
    }

    private void recordReplication(String keyspace, ReplicationParams replication) {
        summary.putReplicationByKeyspace(
                keyspace,
                LogSummary.Replication.newBuilder()
                        .putAllOptions(replication.asMap())
                        .build());
    }

    /** A table that no statement creates is no older than this, unless its ID is of a kind that predates the log. */
    private void recordBulkCreation(long epoch) {
        LocalReplica.streamTables(metadata)
                .filter(table -> table.id.asUUID().version() == 4)
                .map(table -> table.id.toString())
                .filter(id -> !summary.containsCreationEpochs(id))
                .forEach(id -> summary.putCreationEpochs(id, epoch));
    }

    private void applyRingChange(Transformation change, RingEvent.Builder event) {
        if (change instanceof UnsafeJoin join) {
            recordJoin(join.nodeId());
            Optional<String> datacenter = findDatacenter(join.nodeId());
            event.setCause(DataGap.Cause.JOINED_WITHOUT_STREAMING)
                    .addAllKeyspaces(selectKeyspaces(replication -> !replication.klass.equals(
                                    NetworkTopologyStrategy.class)
                            || datacenter.map(replication.options::containsKey).orElse(true)));
            addClusterEvent(event, join.nodeId().equals(metadata.myNodeId()));
        } else if (change instanceof Assassinate) {
            // The entry names neither the ranges nor their new replicas.
            addClusterEvent(
                    event.setCause(DataGap.Cause.NODE_REMOVED).addAllKeyspaces(selectKeyspaces(replication -> true)),
                    true);
        } else if (change instanceof PrepareJoin join) {
            prepareOperation(join.nodeId(), event.getEpoch());
            if (readField(join, "streamData").equals(false)) {
                startOperation(join.nodeId(), DataGap.Cause.JOINED_WITHOUT_STREAMING, true);
            }
        } else if (change instanceof PrepareReplace replace) {
            startOperation(
                    replace.replacement(),
                    DataGap.Cause.REPLACED_NODE,
                    readField(replace, "streamData").equals(false));
        } else if (change instanceof PrepareLeave leave) {
            prepareOperation(leave.nodeId(), event.getEpoch());
            if (!readField(leave, "streamKind").equals(LeaveStreams.Kind.UNBOOTSTRAP)) {
                startOperation(leave.nodeId(), DataGap.Cause.NODE_REMOVED, false);
            }
        } else if (change instanceof PrepareMove move) {
            prepareOperation(move.nodeId(), event.getEpoch());
        } else if (change instanceof ApplyPlacementDeltas step) {
            moveReads(step, event.getEpoch());
        }
    }

    private void prepareOperation(NodeId node, long epoch) {
        summary.removeRunningOperations(node.id()).putPrepareEpochs(node.id(), epoch);
    }

    private void startOperation(NodeId node, DataGap.Cause cause, boolean lacksRepairedData) {
        summary.putRunningOperations(
                node.id(),
                RingEvent.newBuilder()
                        .setCause(cause)
                        .setLacksRepairedData(lacksRepairedData)
                        .build());
    }

    private void addClusterEvent(RingEvent.Builder event, boolean isLocal) {
        event.addAllRanges(TokenRanges.toRanges(TokenRanges.WHOLE_RING)).setLacksRepairedData(true);
        summary.addEvents(event);
        if (isLocal) {
            localEvents.add(event.build());
        }
    }

    /**
     * Applies the step that makes new replicas serve reads. Streaming from the replica that gives a range up opens no
     * gap, but passes that replica's gaps on.
     */
    private void moveReads(ApplyPlacementDeltas step, long epoch) {
        hasMovedReads = true;
        if (step.kind() == Transformation.Kind.MID_JOIN || step.kind() == Transformation.Kind.MID_REPLACE) {
            recordJoin(step.nodeId());
        }
        Optional<RingEvent> operation = Optional.ofNullable(
                summary.getRunningOperationsMap().get(step.nodeId().id()));
        summary.removeRunningOperations(step.nodeId().id());
        step.delta().forEach((replication, delta) -> {
            List<String> keyspaces =
                    replication.isMeta() ? List.of() : selectKeyspaces(normalizeReplication(replication)::equals);
            if (keyspaces.isEmpty()) {
                return;
            }
            RingEvent scope = RingEvent.newBuilder()
                    .setEpoch(epoch)
                    .addAllKeyspaces(keyspaces)
                    .build();
            RangeMovement movement = new RangeMovement(metadata, step, replication, scope);
            if (!findOlderTables(scope).isEmpty()) {
                localEvents.addAll(movement.listLocalEvents(operation, summary, sources));
                if (operation.isEmpty()) {
                    movement.listInheritedLossIds(summary, sources).stream()
                            .filter(id -> !summary.getInheritedLossIdsList().contains(id))
                            .forEach(summary::addInheritedLossIds);
                }
            }
            movement.findClusterEvent(operation).ifPresent(summary::addEvents);
        });
        summary.removePrepareEpochs(step.nodeId().id()).setLastMovementEpoch(epoch);
    }

    /** Tracks which datacenters have existed so far. That is known only if the log holds every node's join. */
    private void recordJoin(NodeId node) {
        Set<String> datacenters = new TreeSet<>(summary.getDatacentersList());
        datacenters.addAll(findDatacenter(node)
                .filter(name -> node.id() == 1 || !datacenters.isEmpty())
                .map(Set::of)
                .orElseGet(metadata.directory::knownDatacenters));
        summary.clearDatacenters().addAllDatacenters(datacenters);
        if (node.equals(metadata.myNodeId())) {
            localEvents.clear();
            summary.clearInheritedLossIds();
        }
    }

    private Optional<String> findDatacenter(NodeId node) {
        return Optional.ofNullable(metadata.directory.location(node)).map(location -> location.datacenter);
    }

    private List<String> selectKeyspaces(Predicate<ReplicationParams> hasReplication) {
        return LocalReplica.streamKeyspaces(metadata)
                .filter(keyspace -> hasReplication.test(getReplication(keyspace)))
                .map(keyspace -> keyspace.name)
                .toList();
    }

    /** An unknown replication is taken to be today's: any later change of it opens a gap on every node. */
    private ReplicationParams getReplication(KeyspaceMetadata keyspace) {
        return findReplication(keyspace.name).orElseGet(() -> normalizeReplication(keyspace.params.replication));
    }

    /** Removes what the summary does not keep, such as a datacenter with a factor of 0. */
    private static ReplicationParams normalizeReplication(ReplicationParams replication) {
        return ReplicationParams.fromMap(replication.asMap());
    }

    private Optional<ReplicationParams> findReplication(String keyspace) {
        return Optional.ofNullable(summary.getReplicationByKeyspaceMap().get(keyspace))
                .map(replication -> ReplicationParams.fromMap(replication.getOptionsMap()));
    }

    /** Cassandra has no accessors for how an operation streams. */
    private static Object readField(Transformation transformation, String name) {
        try {
            return FBUtilities.getProtectedField(transformation.getClass(), name)
                    .get(transformation);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
