package io.schemafence.manager.cluster;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import io.schemafence.protocol.agent.AuditRequest;
import io.schemafence.protocol.agent.AuditResponse;
import io.schemafence.protocol.agent.AwaitProgressRequest;
import io.schemafence.protocol.agent.EndBackupRequest;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.agent.FinishAttemptResponse;
import io.schemafence.protocol.agent.NodeBackupGrpc;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.agent.StartAttemptResponse;
import io.schemafence.protocol.agent.UploadProgress;
import io.schemafence.protocol.error.AgentErrors;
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
import io.schemafence.protocol.schema.NodeSchemaChangesGrpc;
import java.io.UncheckedIOException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Calls agents over gRPC, without a thread per call. */
public final class GrpcAgentClient implements AgentClient {
    /** Added to the time for which a call asks the agent to wait. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);

    /** For the calls whose duration grows with a node's data. Their callers detect a dead node by other calls. */
    private static final Duration LONG_CALL_TIMEOUT = Duration.ofMinutes(30);

    private final Map<String, Instant> certificateExpiries = new ConcurrentHashMap<>();
    private final AgentChannels channels;

    public GrpcAgentClient(AgentChannels channels) {
        this.channels = channels;
    }

    /** Returns when the certificate expires with which the agent last answered. */
    public Optional<Instant> findCertificateExpiry(String endpoint) {
        return Optional.ofNullable(certificateExpiries.get(endpoint));
    }

    @Override
    public CompletableFuture<NodeState> getNodeState(String endpoint, NodeStateRequest request, Duration timeout) {
        return callAgent(endpoint, NodeBackupGrpc.getGetNodeStateMethod(), request, timeout);
    }

    @Override
    public CompletableFuture<FinishTransactionsResponse> finishTransactions(
            String endpoint, FinishTransactionsRequest request) {
        return callAgent(
                endpoint,
                NodeBackupGrpc.getFinishTransactionsMethod(),
                request,
                Duration.ofMillis(request.getTimeoutMillis()).plusSeconds(5));
    }

    @Override
    public CompletableFuture<CaptureSchemaResponse> captureSchema(String endpoint, CaptureSchemaRequest request) {
        return callAgent(
                endpoint,
                NodeBackupGrpc.getCaptureSchemaMethod(),
                request,
                CALL_TIMEOUT.plusMillis(request.getTimeoutMillis()));
    }

    @Override
    public CompletableFuture<ApplySchemaChangesResponse> validateSchemaChanges(
            String endpoint, ApplySchemaChangesRequest request) {
        return callAgent(endpoint, NodeSchemaChangesGrpc.getApplySchemaChangesMethod(), request, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<ReadRolesResponse> readRoles(String endpoint, ReadRolesRequest request) {
        return callAgent(endpoint, NodeBackupGrpc.getReadRolesMethod(), request, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<ConfigureLogResponse> configureLog(String endpoint, ConfigureLogRequest request) {
        return callAgent(endpoint, NodeBackupGrpc.getConfigureLogMethod(), request, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<StartAttemptResponse> startAttempt(String endpoint, StartAttemptRequest request) {
        return callAgent(endpoint, NodeBackupGrpc.getStartAttemptMethod(), request, LONG_CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<UploadProgress> awaitProgress(String endpoint, AwaitProgressRequest request) {
        return callAgent(
                endpoint,
                NodeBackupGrpc.getAwaitProgressMethod(),
                request,
                CALL_TIMEOUT.plusMillis(request.getMaxWaitMillis()));
    }

    @Override
    public CompletableFuture<FinishAttemptResponse> finishAttempt(String endpoint, FinishAttemptRequest request) {
        return callAgent(endpoint, NodeBackupGrpc.getFinishAttemptMethod(), request, LONG_CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<AuditResponse> audit(String endpoint, AuditRequest request) {
        return callAgent(endpoint, NodeBackupGrpc.getAuditMethod(), request, LONG_CALL_TIMEOUT);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // See the interface.
    public void endBackup(String endpoint, EndBackupRequest request) {
        callAgent(endpoint, NodeBackupGrpc.getEndBackupMethod(), request, CALL_TIMEOUT);
    }

    <Q, R> CompletableFuture<R> callAgent(String endpoint, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        return callAgent(endpoint, method, request, CallOptions.DEFAULT.withDeadlineAfter(timeout));
    }

    <Q, R> CompletableFuture<R> callAgent(
            String endpoint, MethodDescriptor<Q, R> method, Q request, CallOptions options) {
        Channel channel = channels.getChannel(endpoint);
        ClientCall<Q, R> call = channel.newCall(method, options);
        CompletableFuture<R> future = new CompletableFuture<>();
        ClientCalls.asyncUnaryCall(call, request, new StreamObserver<>() {
            @Override
            public void onNext(R response) {
                recordCertificateExpiry(endpoint, call);
                future.complete(response);
            }

            @Override
            public void onError(Throwable error) {
                AgentException failure = AgentErrors.decodeError(endpoint, error);
                if (failure.getKind() == AgentException.Kind.NO_ANSWER) {
                    channels.discardChannel(endpoint, channel);
                }
                future.completeExceptionally(failure);
            }

            @Override
            public void onCompleted() {
                if (!future.isDone()) {
                    onError(Status.INTERNAL
                            .withDescription("the call ended without a response")
                            .asException());
                }
            }
        });
        return future;
    }

    private void recordCertificateExpiry(String endpoint, ClientCall<?, ?> call) {
        SSLSession session = Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
        try {
            certificateExpiries.put(
                    endpoint,
                    ((X509Certificate) session.getPeerCertificates()[0])
                            .getNotAfter()
                            .toInstant());
        } catch (SSLPeerUnverifiedException e) {
            throw new UncheckedIOException(e);
        }
    }
}
