package io.schemafence.manager.cluster;

import io.schemafence.protocol.agent.AuditRequest;
import io.schemafence.protocol.agent.AuditResponse;
import io.schemafence.protocol.agent.AwaitProgressRequest;
import io.schemafence.protocol.agent.EndBackupRequest;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.agent.FinishAttemptResponse;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.agent.StartAttemptResponse;
import io.schemafence.protocol.agent.UploadProgress;
import io.schemafence.protocol.error.AgentException;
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
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The calls of the {@code NodeBackup} service, which agent.proto documents. None blocks. Each future completes within a
 * bounded time, exceptionally with an {@link AgentException}.
 */
public interface AgentClient {
    CompletableFuture<NodeState> getNodeState(String endpoint, NodeStateRequest request, Duration timeout);

    CompletableFuture<FinishTransactionsResponse> finishTransactions(
            String endpoint, FinishTransactionsRequest request);

    CompletableFuture<CaptureSchemaResponse> captureSchema(String endpoint, CaptureSchemaRequest request);

    /** Sends a dry run, which every node accepts. */
    CompletableFuture<ApplySchemaChangesResponse> validateSchemaChanges(
            String endpoint, ApplySchemaChangesRequest request);

    CompletableFuture<ReadRolesResponse> readRoles(String endpoint, ReadRolesRequest request);

    CompletableFuture<StartAttemptResponse> startAttempt(String endpoint, StartAttemptRequest request);

    CompletableFuture<UploadProgress> awaitProgress(String endpoint, AwaitProgressRequest request);

    CompletableFuture<FinishAttemptResponse> finishAttempt(String endpoint, FinishAttemptRequest request);

    CompletableFuture<AuditResponse> audit(String endpoint, AuditRequest request);

    CompletableFuture<ConfigureLogResponse> configureLog(String endpoint, ConfigureLogRequest request);

    /** Has no result, because an agent that misses the call ends the backup by itself later. */
    void endBackup(String endpoint, EndBackupRequest request);
}
