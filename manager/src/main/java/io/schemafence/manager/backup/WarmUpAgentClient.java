package io.schemafence.manager.backup;

import com.google.protobuf.ByteString;
import io.schemafence.manager.cluster.AgentClient;
import io.schemafence.protocol.agent.AuditRequest;
import io.schemafence.protocol.agent.AuditResponse;
import io.schemafence.protocol.agent.AwaitProgressRequest;
import io.schemafence.protocol.agent.EndBackupRequest;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.agent.FinishAttemptResponse;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.agent.StartAttemptResponse;
import io.schemafence.protocol.agent.UploadProgress;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.log.ConfigureLogResponse;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.plugin.FinishTransactionsRequest;
import io.schemafence.protocol.plugin.FinishTransactionsResponse;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.NodeStateRequest;
import io.schemafence.protocol.plugin.ReadRolesRequest;
import io.schemafence.protocol.plugin.ReadRolesResponse;
import io.schemafence.protocol.schema.ApplySchemaChangesRequest;
import io.schemafence.protocol.schema.ApplySchemaChangesResponse;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Forwards the calls that change nothing, and answers the others itself as for a node without data. */
final class WarmUpAgentClient implements AgentClient {
    private final Map<String, ByteString> hostIdsByAttemptId = new ConcurrentHashMap<>();
    private final AgentClient agents;
    private final ObjectStore store;

    WarmUpAgentClient(AgentClient agents, MemoryObjectStore store) {
        this.agents = agents;
        this.store = store;
    }

    @Override
    public CompletableFuture<NodeState> getNodeState(String endpoint, NodeStateRequest request, Duration timeout) {
        return agents.getNodeState(endpoint, request, timeout)
                .thenApply(state -> state.toBuilder().clearTransactionUse().build());
    }

    @Override
    public CompletableFuture<FinishTransactionsResponse> finishTransactions(
            String endpoint, FinishTransactionsRequest request) {
        return CompletableFuture.completedFuture(FinishTransactionsResponse.getDefaultInstance());
    }

    @Override
    public CompletableFuture<CaptureSchemaResponse> captureSchema(String endpoint, CaptureSchemaRequest request) {
        return agents.captureSchema(endpoint, request);
    }

    @Override
    public CompletableFuture<ApplySchemaChangesResponse> validateSchemaChanges(
            String endpoint, ApplySchemaChangesRequest request) {
        return agents.validateSchemaChanges(endpoint, request);
    }

    @Override
    public CompletableFuture<ReadRolesResponse> readRoles(String endpoint, ReadRolesRequest request) {
        return agents.readRoles(endpoint, request);
    }

    @Override
    public CompletableFuture<ConfigureLogResponse> configureLog(String endpoint, ConfigureLogRequest request) {
        throw new UnsupportedOperationException("The warm-up has no upload session");
    }

    @Override
    public CompletableFuture<StartAttemptResponse> startAttempt(String endpoint, StartAttemptRequest request) {
        hostIdsByAttemptId.put(request.getAttemptId(), request.getHostId());
        return getNodeState(
                        endpoint, NodeStateRequest.getDefaultInstance(), Duration.ofMillis(request.getTimeoutMillis()))
                .thenApply(state ->
                        StartAttemptResponse.newBuilder().setStateBefore(state).build());
    }

    @Override
    public CompletableFuture<UploadProgress> awaitProgress(String endpoint, AwaitProgressRequest request) {
        return CompletableFuture.completedFuture(UploadProgress.newBuilder()
                .setState(UploadProgress.State.UPLOADED)
                .build());
    }

    @Override
    public CompletableFuture<FinishAttemptResponse> finishAttempt(String endpoint, FinishAttemptRequest request) {
        NodeManifest manifest = NodeManifest.newBuilder()
                .setFormatVersion(NodeManifests.FORMAT_VERSION)
                .setBackupId(request.getBackupId())
                .setAttemptId(request.getAttemptId())
                .setHostId(Objects.requireNonNull(hostIdsByAttemptId.get(request.getAttemptId())))
                .setNodeReady(true)
                .setCheckedSchema(request.getSchema())
                .build();
        return CompletableFuture.completedFuture(FinishAttemptResponse.newBuilder()
                .setManifest(NodeManifests.write(store, manifest))
                .setManifestContent(ByteString.copyFrom(NodeManifests.encodeManifest(manifest)))
                .build());
    }

    @Override
    public CompletableFuture<AuditResponse> audit(String endpoint, AuditRequest request) {
        return CompletableFuture.completedFuture(AuditResponse.getDefaultInstance());
    }

    @Override
    public void endBackup(String endpoint, EndBackupRequest request) {
        throw new UnsupportedOperationException("A warm-up starts no attempt on an agent");
    }
}
