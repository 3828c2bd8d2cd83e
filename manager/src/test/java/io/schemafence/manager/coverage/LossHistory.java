package io.schemafence.manager.coverage;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.ClosedGaps;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.format.MissingNode;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.backup.SourceResolver;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupParameters;
import io.schemafence.repository.catalog.BackupResult;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogEvent;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.catalog.Pins;
import io.schemafence.repository.catalog.PointEvents;
import io.schemafence.repository.catalog.RecordHeader;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.catalog.UnrestorableTables;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/** Takes backups and recovery points of two described nodes. Both replicate {@code shared}, and only the first {@code single}. */
final class LossHistory {
    static final ClusterIdentity CLUSTER = ClusterIdentity.ofFingerprints("production", List.of("disk"));

    private static final String MANAGER = "manager";
    private static final Epoch EPOCH = new Epoch(5);

    /** The next source's nodes and ownership. Each keyspace has one table. */
    final RootManifest.Builder root = RootManifest.newBuilder()
            .setFormatVersion(RootManifests.FORMAT_VERSION)
            .setCoverage(CoverageLevel.COVERAGE_LEVEL_ALL);

    final ObjectStore store = new MemoryObjectStore();

    private final Catalog catalog = new Catalog(store, Clock.systemUTC(), Runnable::run);
    private final SchemaStore schemas = new SchemaStore(store);
    private final LossRecorder recorder =
            new LossRecorder(store, reference -> RootManifests.read(store, reference), schemas);
    private final Random random = new Random(1);
    private Instant time = Instant.parse("2027-01-01T00:00:00Z");
    private int tableGeneration;

    LossHistory() {
        KeyspaceOwnership.Builder shared = root.addOwnershipBuilder().addKeyspaces("shared");
        for (int index = 1; index <= 2; index++) {
            ByteString hostId = new HostId(new UUID(0, index)).toBytes();
            root.addNodesBuilder().getNodeBuilder().setHostId(hostId);
            shared.addNodesBuilder().setHostId(hostId).addRanges(TokenRanges.createRange(0, 100));
        }
        root.addOwnershipBuilder().addKeyspaces("single").addNodes(shared.getNodes(0));
    }

    CatalogState getState() {
        return catalog.read();
    }

    void appendEvent(CatalogEvent event) {
        catalog.append(MANAGER, event);
    }

    /** Drops every table and creates it again. */
    void replaceTables() {
        tableGeneration++;
    }

    /** Restarts a node without its files. */
    void addLoss(int nodeIndex) {
        renewLossId(nodeIndex)
                .addDataGapsBuilder()
                .setCause(DataGap.Cause.FILES_LOST)
                .addKeyspaces("shared")
                .addRanges(TokenRanges.createRange(0, 100));
    }

    /** Restarts a node after a loss that has no gap, as in a keyspace with one replica. */
    SavedNode.Builder renewLossId(int nodeIndex) {
        return root.getNodesBuilder(nodeIndex).setLossId(random.nextLong()).setRunId(random.nextLong());
    }

    void repairNodes() {
        root.getNodesBuilderList().stream()
                .filter(node -> node.getDataGapsCount() > 0)
                .forEach(node -> node.addClosedGaps(
                                ClosedGaps.newBuilder().setId(random.nextLong()).addAllGaps(node.getDataGapsList()))
                        .clearDataGaps());
    }

    /** Leaves a node out of the following sources, and returns the task that ends that. */
    Runnable stopNode(int nodeIndex) {
        SavedNode node = root.getNodes(nodeIndex);
        root.removeNodes(nodeIndex).addMissingNodes(MissingNode.newBuilder().setNode(node.getNode()));
        return () -> root.clearMissingNodes().addNodes(nodeIndex, node);
    }

    /** Returns what a backup would find now. */
    LossRecorder.Report checkNodes() {
        BackupId id = BackupId.generate(time, random);
        return recorder.checkSource(getState(), createRoot(id, id), Long.MAX_VALUE);
    }

    List<String> findLostKeyspaces() {
        return checkNodes().lost().stream()
                .flatMap(baseline -> baseline.keyspaces().stream())
                .sorted()
                .toList();
    }

    BackupId resolveName(String name, String keyspace) {
        return new SourceResolver(store, getState())
                .resolveTables(name, selectKeyspace(keyspace))
                .source()
                .id();
    }

    static TableSelection selectKeyspace(String keyspace) {
        return new TableSelection(List.of(keyspace + ".*"), List.of());
    }

    BackupId commitBackup() {
        return commitBackup(MANAGER, TableSelection.ALL);
    }

    BackupId commitBackup(String actor, TableSelection selection) {
        BackupId id = startBackup(actor, selection);
        prepareCommit(id).run();
        return id;
    }

    BackupId startBackup(String actor, TableSelection selection) {
        BackupId id = BackupId.generate(advanceTime(), random);
        catalog.append(
                actor, new BackupEvents.BackupStarted(id, createParameters(selection), CLUSTER, MANAGER, Pins.NONE));
        return id;
    }

    /** Takes the snapshots of a running backup, and returns the task that ends it. */
    Runnable prepareCommit(BackupId id) {
        RootManifest manifest = createRoot(id, id);
        return () -> appendEvent(new BackupEvents.BackupCommitted(
                id,
                MANAGER,
                createResult(id, manifest, getState().getBackup(id).start().position()),
                null,
                List.of(new HostId(new UUID(0, 1)))));
    }

    /** Adds a point in a new series. */
    BackupId addPoint() {
        appendEvent(new PointEvents.SeriesOpened(SessionId.generate(time, random), TableSelection.ALL, Pins.NONE));
        return addPointToOpenSeries();
    }

    BackupId addPointToOpenSeries() {
        SessionId seriesId = getState().findOpenSeries().orElseThrow().id();
        BackupId id = BackupId.generatePoint(seriesId, advanceTime(), random);
        RecordHeader header = new RecordHeader(getState().position(), time, MANAGER);
        BackupResult result = createResult(seriesId, createRoot(seriesId, id), header.position() + 1);
        new RecoveryPoints(store)
                .writePoint(
                        seriesId,
                        new BackupEntry(id, createParameters(TableSelection.ALL), header, header, result, null, null));
        return id;
    }

    private Instant advanceTime() {
        time = time.plusSeconds(30);
        return time;
    }

    private static BackupParameters createParameters(TableSelection selection) {
        return new BackupParameters(selection, false, Duration.ofHours(1), null, EPOCH);
    }

    private RootManifest createRoot(WriterId writerId, BackupId id) {
        ClusterSchema.Builder schema = ClusterSchema.newBuilder().setEpoch(EPOCH.value());
        root.getOwnershipList().stream()
                .flatMap(ownership -> ownership.getKeyspacesList().stream())
                .forEach(keyspace -> {
                    schema.addKeyspacesBuilder().setName(keyspace);
                    schema.addTablesBuilder()
                            .setKeyspace(keyspace)
                            .setName("items")
                            .setId(new TableId(new UUID(keyspace.hashCode(), tableGeneration)).toBytes());
                });
        return root.clone()
                .setBackupId(id.value())
                .setSchema(schemas.write(writerId, schema.build(), null))
                .build();
    }

    private BackupResult createResult(WriterId writerId, RootManifest manifest, long endPosition) {
        LossRecorder.Report report = recorder.checkSource(getState(), manifest, endPosition);
        recorder.recordLosses(catalog, MANAGER, report);
        return new BackupResult(
                RootManifests.write(store, writerId, manifest),
                BackupStatus.RESTORABLE,
                EPOCH,
                Coverage.ALL,
                List.of(),
                0,
                0,
                0,
                UnrestorableTables.NONE,
                false,
                report.losses());
    }
}
