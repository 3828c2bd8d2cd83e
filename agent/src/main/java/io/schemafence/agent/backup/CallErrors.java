package io.schemafence.agent.backup;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.repository.encryption.EncryptionKeyException;
import io.schemafence.repository.store.StoreException;
import java.nio.file.AccessDeniedException;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps the agent's exceptions to gRPC statuses whose description names the cause. */
public final class CallErrors {
    private static final Logger LOG = LoggerFactory.getLogger(CallErrors.class);

    private CallErrors() {}

    /** Answers a unary call with the result of {@code handler}, or with the status of its exception. */
    public static <T> void answerCall(StreamObserver<T> observer, Callable<T> handler) {
        T response;
        try {
            response = handler.call();
        } catch (Exception e) {
            Status status = toStatus(e);
            if (status.getCause() != null) {
                LOG.error("A call failed unexpectedly", status.getCause());
            }
            observer.onError(status.asRuntimeException());
            return;
        }
        observer.onNext(response);
        observer.onCompleted();
    }

    /** The status has a cause only if the exception is unexpected, so that its stack trace is worth logging. */
    static Status toStatus(Throwable error) {
        if ((error instanceof CompletionException || error instanceof ExecutionException) && error.getCause() != null) {
            return toStatus(error.getCause());
        } else if (error instanceof StatusRuntimeException e) {
            return e.getStatus();
        } else if (error instanceof PluginException e) {
            return Status.Code.valueOf(e.getCode().name()).toStatus().withDescription(e.getMessage());
        } else if (error instanceof EncryptionKeyException) {
            return Status.FAILED_PRECONDITION.withDescription(error.getMessage());
        } else if (error instanceof StoreException) {
            return Status.INTERNAL.withDescription(error.getMessage());
        } else if (error instanceof AccessDeniedException e) {
            return Status.FAILED_PRECONDITION.withDescription("the agent's user may not read " + e.getFile());
        } else if (error instanceof IllegalArgumentException) {
            return Status.INVALID_ARGUMENT.withDescription(error.getMessage());
        }
        return Status.INTERNAL.withDescription(error.toString()).withCause(error);
    }

    /** Returns whether a new attempt would fail for the same reason. */
    static boolean isPermanent(Status status) {
        return Set.of(Status.Code.FAILED_PRECONDITION, Status.Code.INVALID_ARGUMENT, Status.Code.RESOURCE_EXHAUSTED)
                .contains(status.getCode());
    }
}
