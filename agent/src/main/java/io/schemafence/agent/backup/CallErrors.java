package io.schemafence.agent.backup;

import com.google.common.base.Throwables;
import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.schemafence.protocol.error.AgentErrors;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.error.AgentException.Kind;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethod;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Classifies the agent's exceptions, for every service of the agent. */
public final class CallErrors {
    private static final Logger LOG = LoggerFactory.getLogger(CallErrors.class);

    private CallErrors() {}

    /** Answers a unary call with the result of {@code handler}, or with the kind and description of its exception. */
    public static <T> void answerCall(StreamObserver<T> observer, Callable<T> handler) {
        T response;
        try {
            response = handler.call();
        } catch (Exception e) {
            Kind kind = classifyFailure(e);
            if (kind == Kind.INTERNAL) {
                LOG.error("A call failed unexpectedly", e);
            }
            Status status = findCode(unwrapFailure(e)).map(Status::fromCode).orElse(AgentErrors.getDefaultStatus(kind));
            observer.onError(AgentErrors.encodeError(kind, status.withDescription(describeFailure(e))));
            return;
        }
        observer.onNext(response);
        observer.onCompleted();
    }

    /** Answers a unary call with the plugin's response to the same {@code request}. */
    public static <Q extends MessageLite, R extends MessageLite> void forwardCall(
            PluginClient plugin, PluginMethod<Q, R> method, Q request, Duration timeout, StreamObserver<R> observer) {
        answerCall(observer, () -> plugin.call(method, request, timeout));
    }

    /**
     * Returns the kind of the first exception of a known type in the causal chain of {@code failure}. With none it is
     * {@link Kind#INTERNAL}, and the caller must log the stack trace.
     */
    public static Kind classifyFailure(Throwable failure) {
        for (Throwable cause : Throwables.getCausalChain(failure)) {
            Optional<Status.Code> code = findCode(cause);
            if (code.isPresent()) {
                return AgentErrors.classifyCode(code.get());
            } else if (cause instanceof AgentException classified) {
                return classified.getKind();
            } else if (cause instanceof StoreException e && e.getKind() != StoreErrorKind.LOCAL_IO) {
                return classifyStoreFailure(e.getKind());
            } else if (cause instanceof StoreException || cause instanceof IOException) {
                return classifyLocalFailure(cause);

            } else if (cause instanceof InterruptedException || cause instanceof CancellationException) {
                return Kind.FAILED;
            }
        }
        return Kind.INTERNAL;
    }

    /** Returns one line that names the cause of {@code failure}. */
    public static String describeFailure(Throwable failure) {
        Throwable cause = unwrapFailure(failure);
        if (cause instanceof StatusRuntimeException e) {
            return String.valueOf(e.getStatus().getDescription());
        } else if (cause instanceof AccessDeniedException e) {
            return "the agent's user may not read or write " + e.getFile();
        }
        // The message of a FileSystemException is only a path.
        boolean needsType = cause instanceof FileSystemException
                || (findCode(cause).isEmpty() && classifyFailure(cause) == Kind.INTERNAL);
        return needsType || cause.getMessage() == null ? cause.toString() : cause.getMessage();
    }

    private static Kind classifyStoreFailure(StoreErrorKind kind) {
        if (kind == StoreErrorKind.DENIED) {
            return Kind.STORE_DENIED;
        }
        return kind.isRetryable() ? Kind.STORE_UNAVAILABLE : Kind.REFUSED;
    }

    /** A file that was deleted or changed is not in the next attempt's snapshot. A full disk stays full. */
    private static Kind classifyLocalFailure(Throwable failure) {
        StoreErrorKind kind = StoreErrorKind.classifyFailure(Throwables.getRootCause(failure));
        return kind == StoreErrorKind.FULL || kind == StoreErrorKind.DENIED ? Kind.REFUSED : Kind.FAILED;
    }

    private static Optional<Status.Code> findCode(Throwable failure) {
        if (failure instanceof StatusRuntimeException e) {
            return Optional.of(e.getStatus().getCode());
        } else if (failure instanceof InvalidInputException) {
            return Optional.of(Status.Code.INVALID_ARGUMENT);
        }
        return failure instanceof PluginException e
                ? Optional.of(Status.Code.valueOf(e.getCode().name()))
                : Optional.empty();
    }

    /** Skips wrappers that add no message, such as {@code ExecutionException}. */
    private static Throwable unwrapFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        return cause != null && cause.toString().equals(failure.getMessage()) ? unwrapFailure(cause) : failure;
    }
}
