package io.schemafence.manager.simulation;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.agent.StartAttemptResponse;
import io.schemafence.protocol.agent.UploadProgress;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.protocol.log.TablePurge;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.StoredObject;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One snapshot and its upload. A pack is a bitmap of row IDs, and the manifest names each pack as a segment. */
final class SimulatedAttempt {
    private static final int MAX_PACK_ROW_COUNT = 16;

    private final Environment environment;
    private final SimulatedNode node;
    private final StartAttemptRequest request;
    private final String packPrefix;
    private final CompletableFuture<StartAttemptResponse> snapshot = new CompletableFuture<>();
    private final CompletableFuture<UploadProgress> upload = new CompletableFuture<>();
    private final NodeManifest.Builder manifest = NodeManifest.newBuilder();
    private final ReferencedObjects objects = new ReferencedObjects();
    private final BitSet pendingRowIds = new BitSet();
    private int packCount;
    private boolean stopped;

    private SimulatedAttempt(Environment environment, SimulatedNode node, StartAttemptRequest request) {
        this.environment = environment;
        this.node = node;
        this.request = request;
        String series = environment.bug == PlantedBug.KEY_USED_TWICE
                ? "fixed"
                : Long.toHexString(environment.random.nextLong());
        packPrefix = ObjectKeys.getNodePrefix(
                        node.getHostId(),
                        WriterId.parse(
                                isPoint() || request.getStartUnconfirmed()
                                        ? request.getLogConfiguration().getSessionId()
                                        : request.getBackupId()))
                + "pack-" + series + "-";
        manifest.setBackupId(request.getBackupId())
                .setAttemptId(request.getAttemptId())
                .setHostId(node.getHostId().toBytes())
                .setStartEpoch(node.epoch)
                .setNodeReady(true);
    }

    static SimulatedAttempt start(Environment environment, SimulatedNode node, StartAttemptRequest request) {
        SimulatedAttempt attempt = new SimulatedAttempt(environment, node, request);
        environment.scheduler.schedule(node.snapshotMillis, attempt::takeSnapshot);
        return attempt;
    }

    boolean hasId(String attemptId) {
        return request.getAttemptId().equals(attemptId);
    }

    CompletableFuture<StartAttemptResponse> getSnapshot() {
        return snapshot;
    }

    CompletableFuture<UploadProgress> getUpload() {
        return upload;
    }

    void stop() {
        stopped = true;
        snapshot.completeExceptionally(new AgentException(AgentException.Kind.FAILED, "The attempt was stopped"));
        failUpload("The attempt was stopped");
    }

    /** Leaves out the header check, so that it cannot hide a wrong schema from the checker. */
    BlobReference writeManifest(FinishAttemptRequest finish) {
        NodeManifest.Builder finished = manifest.clone().addAllObjects(objects.toSeries());
        finished.addAllHeaderMismatches(
                environment.cluster.headerMismatches.getOrDefault(request.getBackupId(), List.of()));
        if (finish.hasSchema()) {
            finished.setCheckedSchema(finish.getSchema());
        }
        if (finish.getSaveNodeSchema() || !finish.hasSchema()) {
            finished.getNodeSchemaBuilder().setEpoch(node.epoch);
        }
        return isPoint() && environment.bug != PlantedBug.POINT_OUTSIDE_SERIES
                ? NodeManifests.writeForPoint(
                        environment.store, new SessionId(request.getPointSeriesId()), finished.build())
                : NodeManifests.write(environment.store, finished.build());
    }

    private boolean isPoint() {
        return !request.getPointSeriesId().isEmpty();
    }

    private void takeSnapshot() {
        if (stopped) {
            return;
        }
        boolean isLimited = node.exceedsPinLimit && request.hasMaxPinBytes();
        ByteString tableId = new TableId(new UUID(1, 0)).toBytes();
        node.hasPurgedTombstone &= !request.getInvalidBaseTableIdsList().contains(tableId);
        TablePurge.Builder purge = TablePurge.newBuilder().setTableId(tableId);
        if (node.hasCleanup) {
            purge.setForeignRowsEpoch(node.epoch);
        }
        manifest.setSnapshotEpoch(node.epoch);
        environment.checker.recordSnapshot(request.getAttemptId());
        snapshot.complete(StartAttemptResponse.newBuilder()
                .setStartEpoch(manifest.getStartEpoch())
                .setSnapshotEpoch(node.epoch)
                .setNodeReady(true)
                .addAllUnsavedTableIds(isLimited ? List.of(tableId) : List.of())
                .addAllPurges(node.hasPurgedTombstone ? List.of(purge.build()) : List.of())
                .build());
        if (isLimited) {
            uploadNextPack();
            return;
        }
        node.agent.log.startCut(request).ifPresentOrElse(this::awaitCut, this::uploadSnapshot);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The stage completes the upload's own future.
    private void awaitCut(CompletableFuture<Optional<NodeManifest>> cut) {
        cut.thenAccept(result -> result.ifPresentOrElse(
                data -> {
                    manifest.mergeFrom(data);
                    data.getSegmentsList()
                            .forEach(segment -> objects.add(segment.getIndex().getKey()));
                    data.getLogRunsList()
                            .forEach(run -> objects.add(run.getIndex().getKey()));
                    uploadNextPack();
                },
                () -> failUpload("Simulated timeout")));
    }

    private void uploadSnapshot() {
        pendingRowIds.or(node.rowIds);
        try {
            streamReusableKeys().forEach(this::reusePack);
            uploadNextPack();
        } catch (ObjectNotFoundException e) {
            failUpload(e.getMessage());
        }
    }

    private Stream<String> streamReusableKeys() {
        return Stream.concat(
                request.getBaseManifestsList().stream()
                        .flatMap(base -> NodeManifests.read(environment.store, base).getSegmentsList().stream())
                        .map(segment -> segment.getIndex().getKey()),
                Stream.concat(request.getResumableBackupIdsList().stream(), Stream.of(request.getBackupId()))
                        .flatMap(id ->
                                environment.store.list(ObjectKeys.getNodePrefix(node.getHostId(), BackupId.parse(id))))
                        .map(StoredObject::key)
                        .filter(key -> ObjectKeys.hasKind(key, "pack")));
    }

    private void reusePack(String key) {
        byte[] pack = environment.store.get(key);
        if (BitSet.valueOf(pack).stream().allMatch(pendingRowIds::get)) {
            addPack(key, pack);
            environment.incrementCount("reused pack");
        }
    }

    private void uploadNextPack() {
        if (pendingRowIds.isEmpty()) {
            upload.complete(UploadProgress.newBuilder()
                    .setState(UploadProgress.State.UPLOADED)
                    .build());
        } else if (!stopped) {
            byte[] pack = pendingRowIds.stream()
                    .limit(MAX_PACK_ROW_COUNT)
                    .collect(BitSet::new, BitSet::set, BitSet::or)
                    .toByteArray();
            String key = packPrefix + packCount++;
            addPack(key, pack);
            boolean isLate = environment.drawFault("late write");
            environment.scheduler.schedule(
                    isLate ? environment.random.nextInt(FaultyStore.MAX_DELAY_MILLIS) : node.packUploadMillis,
                    () -> environment.store.put(key, pack));
            if (isLate) {
                failUpload("Simulated timeout");
            } else {
                environment.scheduler.schedule(
                        environment.bug == PlantedBug.MANIFEST_BEFORE_DATA ? 0 : node.packUploadMillis,
                        this::uploadNextPack);
            }
        }
    }

    private void addPack(String key, byte[] pack) {
        pendingRowIds.andNot(BitSet.valueOf(pack));
        objects.add(key);
        manifest.addSegmentsBuilder().setIndex(Blobs.createReference(key, 0, pack));
    }

    private void failUpload(String error) {
        upload.complete(UploadProgress.newBuilder()
                .setState(UploadProgress.State.FAILED)
                .setError(error)
                .build());
    }
}
