package io.schemafence.protocol.error;

import com.google.common.base.Enums;
import com.google.common.base.Throwables;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.schemafence.protocol.error.AgentException.Kind;
import java.util.Objects;

/** Carries an {@link AgentException} over gRPC. This is the only place that interprets a status code. */
public final class AgentErrors {
    private static final Metadata.Key<String> KIND_TRAILER =
            Metadata.Key.of("schemafence-error-kind", Metadata.ASCII_STRING_MARSHALLER);

    private AgentErrors() {}

    /** Returns the error that an agent sends: {@code status}, with {@code kind} in a trailer. */
    public static StatusRuntimeException encodeError(Kind kind, Status status) {
        Metadata trailers = new Metadata();
        trailers.put(KIND_TRAILER, kind.name());
        return status.asRuntimeException(trailers);
    }

    /** Converts the {@code error} of any blocking or asynchronous gRPC call to the agent at {@code endpoint}. */
    public static AgentException decodeError(String endpoint, Throwable error) {
        Status status = Status.fromThrowable(error);
        Metadata trailers = Status.trailersFromThrowable(error);
        // A status that the client generated has no trailers.
        if (trailers == null || trailers.keys().isEmpty()) {
            String cause = status.getCode() == Status.Code.DEADLINE_EXCEEDED
                    ? "timeout"
                    : Throwables.getRootCause(error).getMessage();
            return new AgentException(Kind.NO_ANSWER, "agent " + endpoint + " does not answer (" + cause + ")");
        }
        // gRPC's own answers, such as UNIMPLEMENTED, have no kind, and an agent of another version may send an unknown
        // one.
        Kind kind = Enums.getIfPresent(Kind.class, Objects.toString(trailers.get(KIND_TRAILER), ""))
                .or(classifyCode(status.getCode()));
        return new AgentException(
                kind,
                "agent " + endpoint + " reports: "
                        + Objects.requireNonNullElse(status.getDescription(), status.getCode()));
    }

    /** Returns the kind of a status code that an agent or a plugin has answered with. */
    public static Kind classifyCode(Status.Code code) {
        return switch (code) {
            case UNAVAILABLE -> Kind.NODE_UNAVAILABLE;
            case NOT_FOUND -> Kind.UNKNOWN_OPERATION;
            case INTERNAL, UNKNOWN -> Kind.INTERNAL;
            case OK, ABORTED, CANCELLED, DEADLINE_EXCEEDED -> Kind.FAILED;
            case INVALID_ARGUMENT,
                    FAILED_PRECONDITION,
                    UNIMPLEMENTED,
                    RESOURCE_EXHAUSTED,
                    ALREADY_EXISTS,
                    OUT_OF_RANGE,
                    PERMISSION_DENIED,
                    UNAUTHENTICATED,
                    DATA_LOSS -> Kind.REFUSED;
        };
    }

    /** Returns the status for a failure of {@code kind} that has no status code of its own. */
    public static Status getDefaultStatus(Kind kind) {
        return switch (kind) {
            case NO_ANSWER, NODE_UNAVAILABLE, STORE_UNAVAILABLE -> Status.UNAVAILABLE;
            case UNKNOWN_OPERATION -> Status.NOT_FOUND;
            case FAILED -> Status.ABORTED;
            case INTERNAL -> Status.INTERNAL;
            case REFUSED, STORE_DENIED -> Status.FAILED_PRECONDITION;
        };
    }
}
