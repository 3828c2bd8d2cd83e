package io.schemafence.agent.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.agent.rate.RateGovernor;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.reuse.ReuseScope;
import io.schemafence.agent.source.SnapshotClient;
import io.schemafence.agent.upload.UploadCounters;
import io.schemafence.agent.upload.UploadResult;
import io.schemafence.agent.upload.Uploader;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.log.ConfigureLogResponse;
import io.schemafence.protocol.plugin.ClientLatencySample;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginServer;
import io.schemafence.protocol.task.BackgroundTasks;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The real bases and uploader between a model node, a model log and a store in memory, with the catalog's rules on pins. */
final class BaseFixture implements AutoCloseable {
    static final Duration MAX_AGE = Duration.ofHours(1);

    final MemoryObjectStore store = new MemoryObjectStore();
    final ModelLog log = new ModelLog(store);
    final ModelNode node;
    final Set<String> archivedKeys = ConcurrentHashMap.newKeySet();
    final Set<String> listedPrefixes = ConcurrentHashMap.newKeySet();
    final Set<TableId> omittedIds = new HashSet<>();
    final ConfigureLogRequest.Builder configuration = ConfigureLogRequest.newBuilder()
            .setHostId(ModelNode.HOST_ID.toBytes())
            .setMaxBaseAgeMillis(MAX_AGE.toMillis());

    private final Path directory = Files.createTempDirectory("base-test");
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Random random = new Random(1);
    private final AtomicLong nanos = new AtomicLong();
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return nanos.get();
        }
    };
    private final List<WriterId> failedBackups = new ArrayList<>();
    private final Map<RefreshKind, BackgroundTasks.Iteration> refreshTasks = new ConcurrentHashMap<>();
    private final PluginServer server;
    private final SnapshotClient snapshots;

    ContinuousBackup agent;
    private Uploader uploader;
    private Path stateDirectory = directory.resolve("state");

    record Backup(NodeManifest manifest, int attemptCount) {}

    BaseFixture() throws IOException {
        node = new ModelNode(directory, log, ticker);
        Path socket = directory.resolve("socket");
        server = PluginServer.start(socket, node.createMethods(), Thread::new, (message, error) -> {});
        snapshots = new SnapshotClient(new PluginClient(socket), OptionalLong.of(0));
        restartAgent();
        openSession();
    }

    void restartAgent() {
        refreshTasks.clear();
        ObjectStore archivingStore = new ForwardingObjectStore(store) {
            @Override
            public Stream<StoredObject> list(String prefix) {
                listedPrefixes.add(prefix);
                return super.list(prefix)
                        .map(object -> new StoredObject(
                                object.key(), object.size(), object.writtenAt(), archivedKeys.contains(object.key())));
            }
        };
        uploader = new Uploader(archivingStore, stateDirectory, executor);
        log.store = uploader.getAudit().observeWrites(store);
        RateGovernor governor = new RateGovernor(ClientLatencySample::getDefaultInstance, nanos::get);
        agent = new ContinuousBackup(
                log,
                snapshots,
                uploader,
                governor,
                executor,
                getCheckpointFile().getParent(),
                ticker);
        configureAgent();
    }

    void restartAgentWithoutState() throws IOException {
        stateDirectory = Files.createTempDirectory(directory, "state");
        restartAgent();
    }

    Path getCheckpointFile() {
        return stateDirectory.resolve("bases/checkpoint");
    }

    @CanIgnoreReturnValue
    ConfigureLogResponse configureAgent() {
        return agent.configureLog(configuration
                .setCatalogPosition(configuration.getCatalogPosition() + 1)
                .build());
    }

    void openSession() {
        String id = SessionId.generate(Instant.EPOCH, random).value();
        configuration.setSessionId(id).addOpenSessionIds(id);
        configureAgent();
    }

    /** Closes the sessions that are neither current nor among {@code retainedIds}. */
    void closeSessions(List<String> retainedIds) {
        Set<String> openIds = new TreeSet<>(retainedIds);
        openIds.add(configuration.getSessionId());
        configuration.clearOpenSessionIds().addAllOpenSessionIds(openIds);
        configureAgent();
    }

    void advanceTime(Duration duration) {
        nanos.addAndGet(duration.toNanos());
    }

    void refreshAfter(Duration duration) {
        advanceTime(duration);
        for (RefreshKind kind : RefreshKind.values()) {
            runRefreshTask(kind);
        }
    }

    void runRefreshTask(RefreshKind kind) {
        assertThatCode(refreshTasks.computeIfAbsent(kind, agent::createRefreshTask)::runOnce)
                .doesNotThrowAnyException();
    }

    @CanIgnoreReturnValue
    Backup backUp() throws Exception {
        return backUp(node.tables, true);
    }

    /** Takes a backup with at most one repeated attempt, runs a cleanup before its commit, and checks its restore. */
    @CanIgnoreReturnValue
    Backup backUp(List<ModelNode.Table> tables, boolean commits) throws Exception {
        BackupId id = BackupId.generate(Instant.EPOCH, random);
        ReuseScope scope = createScope(id);
        failedBackups.add(id);
        UploadResult result;
        int attemptCount = 1;
        try {
            result = runAttempt(scope, tables);
        } catch (AgentException e) {
            assertThat(e.getKind()).isEqualTo(AgentException.Kind.FAILED);
            attemptCount++;
            result = runAttempt(scope, tables);
        }
        NodeManifest manifest = result.omitTables(omittedIds).toManifest().toBuilder()
                .setHostId(ModelNode.HOST_ID.toBytes())
                .setBackupId(id.value())
                .build();
        BlobReference reference = uploader.writeManifest(manifest);
        cleanUp();
        if (commits) {
            configuration.clearBaseManifests().addBaseManifests(reference);
            failedBackups.clear();
            configureAgent();
            cleanUp();
            uploader.startRepacking(result, new Throttle()).get();
        }
        for (ModelNode.Table table : node.tables) {
            assertThat(restoreRows(manifest, table))
                    .as("restored rows")
                    .isEqualTo(tables.contains(table) && !omittedIds.contains(table.id) ? table.rows : Set.of());
        }
        return new Backup(manifest, attemptCount);
    }

    /** Takes a recovery point of the eligible tables, runs a cleanup, and checks its restore. */
    @CanIgnoreReturnValue
    NodeManifest takePoint() throws Exception {
        ReuseScope scope = new ReuseScope(
                ModelNode.HOST_ID,
                new SessionId(configuration.getSessionId()),
                List.copyOf(configuration.getBaseManifestsList()),
                configuration.getOpenSessionIdsList().stream()
                        .map(WriterId::parse)
                        .toList(),
                Set.copyOf(configuration.getDamagedKeysList()),
                Duration.ZERO,
                false,
                true,
                new SessionId(configuration.getSessionId()));
        List<ModelNode.Table> tables = List.of(node.first, node.second);
        NodeManifest manifest = runAttempt(scope, tables).toManifest();
        cleanUp();
        tables.forEach(table -> assertThat(restoreRows(manifest, table)).isEqualTo(table.rows));
        return manifest;
    }

    /** Takes a cut and ends it before its upload, as a backup does that goes on without the node. */
    void abandonCut() throws Exception {
        try (SnapshotPlan plan = agent.planSnapshot(createScope(BackupId.generate(Instant.EPOCH, random)))) {
            prepareUpload(plan, node.tables);
        }
    }

    /** Runs the first attempt of a backup whose start record is not stored yet, and whose pins have {@code sessionId}. */
    void cutUnconfirmed(String sessionId) throws Exception {
        var unused = runAttempt(
                new ReuseScope(
                        ModelNode.HOST_ID,
                        BackupId.generate(Instant.EPOCH, random),
                        List.copyOf(configuration.getBaseManifestsList()),
                        List.of(new SessionId(sessionId)),
                        Set.of(),
                        Duration.ZERO,
                        true,
                        false,
                        new SessionId(sessionId)),
                node.tables);
    }

    /** Deletes every object that neither the last backup, a failed one nor an open session protects. */
    void cleanUp() {
        ReferencedObjects referenced = new ReferencedObjects();
        for (BlobReference manifest : configuration.getBaseManifestsList()) {
            referenced.add(manifest.getKey());
            referenced.addAll(NodeManifests.read(store, manifest));
        }
        List<WriterId> writers = listProtectedWriters();
        store.delete(listKeys("").stream()
                .filter(key -> !referenced.contains(MetadataCopies.getOriginalKey(key))
                        && writers.stream().noneMatch(writer -> key.contains(writer.value())))
                .toList());
    }

    List<String> listKeys(String substring) {
        return store.list("")
                .map(StoredObject::key)
                .filter(key -> key.contains(substring))
                .toList();
    }

    List<DataEntry> listEntries(NodeManifest manifest, ModelNode.Table table) {
        return new NodeManifestReader(
                        store,
                        NodeManifest.newBuilder()
                                .addAllSegments(manifest.getSegmentsList())
                                .build())
                .listEntries(table.id::equals);
    }

    /** Returns the tables for which {@code backup} used a base and the log. */
    List<ModelNode.Table> listLogTables(Backup backup) {
        return node.tables.stream()
                .filter(table -> listEntries(backup.manifest(), table).stream().anyMatch(DataEntry::hasBase))
                .toList();
    }

    private List<WriterId> listProtectedWriters() {
        return Stream.concat(
                        failedBackups.stream(),
                        configuration.getOpenSessionIdsList().stream().map(WriterId::parse))
                .toList();
    }

    private UploadResult runAttempt(ReuseScope scope, List<ModelNode.Table> tables) throws Exception {
        try (SnapshotPlan plan = agent.planSnapshot(scope)) {
            AttemptId id = AttemptId.generate(random);
            PinnedSnapshot pinned = prepareUpload(plan, tables);
            return plan.uploadSnapshot(
                    pinned, snapshots.openSnapshot(id, pinned), new Throttle(), new UploadCounters());
        }
    }

    @CanIgnoreReturnValue
    private PinnedSnapshot prepareUpload(SnapshotPlan plan, List<ModelNode.Table> tables) throws Exception {
        CreateSnapshotRequest.Builder request = CreateSnapshotRequest.newBuilder();
        tables.forEach(table -> request.addIncludes(table.id.toString()));
        PinnedSnapshot pinned = plan.createSnapshot(snapshots, request, 0).pinned();
        plan.prepareUpload(pinned);
        return pinned;
    }

    private ReuseScope createScope(BackupId id) {
        return new ReuseScope(
                ModelNode.HOST_ID,
                id,
                List.copyOf(configuration.getBaseManifestsList()),
                listProtectedWriters(),
                Set.copyOf(configuration.getDamagedKeysList()),
                Duration.ZERO,
                true);
    }

    private Set<Long> restoreRows(NodeManifest manifest, ModelNode.Table table) {
        Set<Long> rows = new TreeSet<>();
        for (DataEntry entry : listEntries(manifest, table)) {
            if (entry.hasBase()) {
                manifest.getLogRunsList().stream()
                        .flatMap(run -> ModelLog.readRun(store, run, table.id).stream())
                        .filter(position -> position > entry.getBase().getReplayFrom()
                                && position <= manifest.getCut().getPosition())
                        .forEach(rows::add);
            } else {
                List<Extent> extents = entry.getFiles(0).getExtentsList();
                Map<Extent, String> texts = new HashMap<>();
                new PackReader(store)
                        .readExtents(
                                extents,
                                (extent, bytes) -> texts.put(extent, new String(bytes, StandardCharsets.UTF_8)));
                String.join("", Lists.transform(extents, texts::get))
                        .strip()
                        .lines()
                        .forEach(line -> rows.add(Long.parseLong(line)));
            }
        }
        return rows;
    }

    @Override
    public void close() throws IOException {
        server.close();
        MoreExecutors.shutdownAndAwaitTermination(executor, Duration.ofMinutes(1));
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
}
