package io.schemafence.manager.simulation;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.agent.AuditRequest;
import io.schemafence.protocol.agent.AuditResponse;
import io.schemafence.protocol.agent.AwaitProgressRequest;
import io.schemafence.protocol.agent.EndBackupRequest;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.agent.FinishAttemptResponse;
import io.schemafence.protocol.agent.SchemaUpdate;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.agent.StartAttemptResponse;
import io.schemafence.protocol.agent.UploadProgress;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.repository.verify.LostObjects;
import io.schemafence.store.StoreException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A model of the calls in agent.proto. */
public final class SimulatedAgent {
    final SimulatedLogStore log;

    private final Environment environment;
    private final SimulatedNode node;
    private final Map<String, SimulatedAttempt> attemptsByBackup = new HashMap<>();
    private final Map<String, Long> generationsByBackup = new HashMap<>();
    private Supplier<SchemaStore> schemas;

    SimulatedAgent(Environment environment, SimulatedNode node) {
        this.environment = environment;
        this.node = node;
        schemas = createSchemaCache();
        log = new SimulatedLogStore(environment, node);
    }

    /** Loses all state. A write that is in flight still lands. */
    public void restart() {
        attemptsByBackup.values().forEach(SimulatedAttempt::stop);
        attemptsByBackup.clear();
        generationsByBackup.clear();
        schemas = createSchemaCache();
        log.restart();
    }

    CompletableFuture<StartAttemptResponse> startAttempt(StartAttemptRequest request) {
        if (generationsByBackup.merge(request.getBackupId(), request.getGeneration(), Math::max)
                > request.getGeneration()) {
            throw new AgentException(AgentException.Kind.REFUSED, "The generation is stale or the backup has ended");
        }
        SimulatedAttempt previous = attemptsByBackup.get(request.getBackupId());
        if (previous == null || !previous.hasId(request.getAttemptId())) {
            stopAttempt(request.getBackupId());
            node.attemptCount++;
            node.epochBeforeSnapshot = environment.cluster.getEpoch();
            attemptsByBackup.put(request.getBackupId(), SimulatedAttempt.start(environment, node, request));
        }
        return attemptsByBackup.get(request.getBackupId()).getSnapshot();
    }

    CompletableFuture<UploadProgress> awaitProgress(AwaitProgressRequest request) {
        CompletableFuture<UploadProgress> progress = getAttempt(request.getBackupId(), request.getAttemptId())
                .getUpload()
                .copy();
        environment.scheduler.schedule(
                request.getMaxWaitMillis(),
                () -> progress.complete(UploadProgress.newBuilder()
                        .setState(UploadProgress.State.UPLOADING)
                        .setUploadedBytes(node.uploadStalled ? 0 : environment.scheduler.getTimeMillis())
                        .build()));
        return progress;
    }

    CompletableFuture<FinishAttemptResponse> finishAttempt(FinishAttemptRequest request) {
        SimulatedAttempt attempt = getAttempt(request.getBackupId(), request.getAttemptId());
        return attempt.getUpload().thenApply(progress -> {
            if (progress.getState() != UploadProgress.State.UPLOADED) {
                throw new AgentException(AgentException.Kind.FAILED, progress.getError());
            }
            Optional<IndexedSchema> schema = findSchema(request);
            if (request.hasSchema() && schema.isEmpty()) {
                return FinishAttemptResponse.newBuilder().setSchemaUnknown(true).build();
            }
            BlobReference manifest = attempt.writeManifest(request);
            schema.ifPresent(checked -> environment.checker.recordCheckedSchema(manifest, checked));
            return FinishAttemptResponse.newBuilder()
                    .setManifest(manifest)
                    .setManifestContent(ByteString.copyFrom(environment.store.get(manifest.getKey())))
                    .build();
        });
    }

    /** Lazy, because the environment creates its nodes before its store. */
    private Supplier<SchemaStore> createSchemaCache() {
        return Suppliers.memoize(() -> new SchemaStore(environment.store));
    }

    private Optional<IndexedSchema> findSchema(FinishAttemptRequest request) {
        SchemaUpdate update = request.getSchemaUpdate();
        if (request.hasSchemaUpdate()) {
            return schemas.get().findUpdated(request.getSchema(), update.getBase(), update.getDelta());
        }
        try {
            return request.hasSchema() ? Optional.of(schemas.get().readIndexed(request.getSchema())) : Optional.empty();
        } catch (StoreException e) {
            throw new AgentException(AgentException.Kind.FAILED, "Cannot read the schema: " + e.getMessage());
        }
    }

    /** Looks for no pack, so that it cannot hide a missing pin from the checker. */
    AuditResponse audit(AuditRequest request) {
        var unused = getAttempt(request.getBackupId(), request.getAttemptId());
        AuditResponse.Builder response = AuditResponse.newBuilder()
                .setLacksRoot(!LostObjects.findLostKeys(environment.store, List.of(request.getRootKey()))
                        .isEmpty());
        response.getLostObjectsBuilder()
                .addAllManifestKeys(LostObjects.findLostKeys(
                        environment.store, List.of(request.getManifest().getKey())));
        return response.build();
    }

    void endBackup(EndBackupRequest request) {
        generationsByBackup.put(request.getBackupId(), Long.MAX_VALUE);
        stopAttempt(request.getBackupId());
    }

    private void stopAttempt(String backupId) {
        Optional.ofNullable(attemptsByBackup.remove(backupId)).ifPresent(SimulatedAttempt::stop);
    }

    private SimulatedAttempt getAttempt(String backupId, String attemptId) {
        return Optional.ofNullable(attemptsByBackup.get(backupId))
                .filter(attempt -> attempt.hasId(attemptId))
                .orElseThrow(() -> new AgentException(AgentException.Kind.FAILED, "The attempt is unknown"));
    }
}
