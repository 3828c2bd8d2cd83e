package io.schemafence.manager.simulation;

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
import io.schemafence.protocol.plugin.TransactionUse;
import io.schemafence.protocol.schema.ApplySchemaChangesRequest;
import io.schemafence.protocol.schema.ApplySchemaChangesResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Carries one manager's calls to the agents. A request or a reply may be delayed, reordered or lost. */
final class SimulatedNetwork implements AgentClient {
    private static final long LOST_CALL_TIMEOUT_MILLIS = 3_000;

    /** Replaces the machine ID in each node's state, so that the caller can see the nodes as a clone. */
    String machineId = "";

    private final Environment environment;
    private final SimulatedProcess caller;

    SimulatedNetwork(Environment environment, SimulatedProcess caller) {
        this.environment = environment;
        this.caller = caller;
    }

    @Override
    public CompletableFuture<NodeState> getNodeState(String endpoint, NodeStateRequest request, Duration timeout) {
        return sendCall(endpoint, node -> answerAfter(node.stateMillis, readState(node, request)));
    }

    private NodeState readState(SimulatedNode node, NodeStateRequest request) {
        NodeState.Builder state = node.getState(request).toBuilder().setMachineId(machineId);
        if (node.transactionMillis > 0) {
            state.setTransactionUse(TransactionUse.getDefaultInstance());
        }
        return state.build();
    }

    @Override
    public CompletableFuture<FinishTransactionsResponse> finishTransactions(
            String endpoint, FinishTransactionsRequest request) {
        return sendCall(
                endpoint, node -> answerAfter(node.transactionMillis, FinishTransactionsResponse.getDefaultInstance()));
    }

    private <T> CompletableFuture<T> answerAfter(long delayMillis, T value) {
        if (delayMillis == 0) {
            return CompletableFuture.completedFuture(value);
        }
        CompletableFuture<T> answer = new CompletableFuture<>();
        environment.scheduler.schedule(delayMillis, () -> answer.complete(value));
        return answer;
    }

    @Override
    public CompletableFuture<CaptureSchemaResponse> captureSchema(String endpoint, CaptureSchemaRequest request) {
        return sendCall(endpoint, node -> CompletableFuture.completedFuture(node.captureSchema(request)));
    }

    @Override
    public CompletableFuture<ApplySchemaChangesResponse> validateSchemaChanges(
            String endpoint, ApplySchemaChangesRequest request) {
        if (environment.failingValidationCount > 0) {
            environment.failingValidationCount--;
            return CompletableFuture.failedFuture(new AgentException(AgentException.Kind.FAILED, "Simulated failure"));
        }
        return CompletableFuture.completedFuture(ApplySchemaChangesResponse.getDefaultInstance());
    }

    @Override
    public CompletableFuture<ReadRolesResponse> readRoles(String endpoint, ReadRolesRequest request) {
        throw new UnsupportedOperationException("The simulated cluster has no system_auth");
    }

    @Override
    public CompletableFuture<ConfigureLogResponse> configureLog(String endpoint, ConfigureLogRequest request) {
        return sendCall(endpoint, node -> CompletableFuture.completedFuture(node.agent.log.configureLog(request)));
    }

    @Override
    public CompletableFuture<StartAttemptResponse> startAttempt(String endpoint, StartAttemptRequest request) {
        return sendCall(endpoint, node -> {
            NodeState stateBefore = readState(node, NodeStateRequest.getDefaultInstance());
            return node.agent
                    .startAttempt(request)
                    .thenApply(response ->
                            response.toBuilder().setStateBefore(stateBefore).build());
        });
    }

    @Override
    public CompletableFuture<UploadProgress> awaitProgress(String endpoint, AwaitProgressRequest request) {
        return sendCall(endpoint, node -> node.agent.awaitProgress(request));
    }

    @Override
    public CompletableFuture<FinishAttemptResponse> finishAttempt(String endpoint, FinishAttemptRequest request) {
        return sendCall(
                endpoint,
                node -> node.agent
                        .finishAttempt(request)
                        .thenCompose(response -> answerAfter(node.manifestMillis, response)));
    }

    @Override
    public CompletableFuture<AuditResponse> audit(String endpoint, AuditRequest request) {
        return sendCall(endpoint, node -> answerAfter(node.auditMillis, node.agent.audit(request)));
    }

    @Override
    public void endBackup(String endpoint, EndBackupRequest request) {
        SimulatedNode node = getNode(endpoint);
        if (caller.isAlive()) {
            sendMessage(node, new CompletableFuture<>(), () -> node.agent.endBackup(request));
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The last stage only schedules the reply.
    private <T> CompletableFuture<T> sendCall(String endpoint, Function<SimulatedNode, CompletableFuture<T>> handler) {
        SimulatedNode node = getNode(endpoint);
        CompletableFuture<T> call = new CompletableFuture<>();
        BiConsumer<T, Throwable> sendReply =
                (result, failure) -> sendMessage(node, call, () -> completeCall(call, result, failure));
        if (caller.isAlive()) {
            sendMessage(
                    node,
                    call,
                    () -> CompletableFuture.completedFuture(node)
                            .thenApply(SimulatedNetwork::requireRunning)
                            .thenCompose(handler)
                            .whenComplete(sendReply));
        }
        return call;
    }

    private void sendMessage(SimulatedNode node, CompletableFuture<?> call, Runnable delivery) {
        if (node.reachable && !environment.drawFault("lost agent message")) {
            environment.scheduler.schedule(environment.drawLatencyMillis(), delivery);
        } else {
            environment.scheduler.schedule(
                    LOST_CALL_TIMEOUT_MILLIS,
                    () -> call.completeExceptionally(
                            new AgentException(AgentException.Kind.NO_ANSWER, "Simulated timeout")));
        }
    }

    private <T> void completeCall(CompletableFuture<T> call, T result, Throwable failure) {
        if (failure == null) {
            call.complete(result);
        } else if (failure.getCause() instanceof AgentException expected) {
            call.completeExceptionally(expected);
        } else {
            environment.scheduler.reportFailure(failure);
        }
    }

    private static SimulatedNode requireRunning(SimulatedNode node) {
        if (!node.running) {
            throw new AgentException(AgentException.Kind.NODE_UNAVAILABLE, "Cassandra is down");
        }
        return node;
    }

    private SimulatedNode getNode(String endpoint) {
        return environment.cluster.getNodes().stream()
                .filter(node -> node.getAddress().equals(endpoint))
                .findAny()
                .orElseThrow();
    }
}
