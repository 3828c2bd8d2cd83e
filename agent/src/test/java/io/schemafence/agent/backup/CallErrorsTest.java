package io.schemafence.agent.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.schemafence.protocol.error.AgentErrors;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.error.AgentException.Kind;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import io.schemafence.store.UnknownOutcomeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class CallErrorsTest {
    static Stream<Arguments> listFailures() {
        IOException diskFull = new IOException("No space left on device");
        return Stream.of(
                arguments(new StoreException(StoreErrorKind.DENIED, "AccessDenied"), Kind.STORE_DENIED, "AccessDenied"),
                arguments(new StoreException("Cannot write a", diskFull), Kind.REFUSED, "No space left"),
                arguments(new StoreException(StoreErrorKind.THROTTLED, "SlowDown"), Kind.STORE_UNAVAILABLE, "SlowDown"),
                arguments(new UnknownOutcomeException("a", new IOException("reset")), Kind.STORE_UNAVAILABLE, "reset"),
                arguments(new RuntimeException("Table t", new ObjectNotFoundException("a")), Kind.REFUSED, "Table t"),
                arguments(
                        new StoreException(StoreErrorKind.LOCAL_IO, "Cannot write f", diskFull),
                        Kind.REFUSED,
                        "No space left"),
                arguments(
                        new StoreException(StoreErrorKind.LOCAL_IO, "Cannot read", new NoSuchFileException("f")),
                        Kind.FAILED,
                        "NoSuchFile"),
                arguments(new UncheckedIOException(diskFull), Kind.REFUSED, "No space left"),
                arguments(new AccessDeniedException("/data"), Kind.REFUSED, "may not read or write /data"),
                arguments(new PluginException(CallStatus.Code.UNAVAILABLE, "down"), Kind.NODE_UNAVAILABLE, "down"),
                arguments(
                        new PluginException(CallStatus.Code.RESOURCE_EXHAUSTED, "free space"),
                        Kind.REFUSED,
                        "free space"),
                arguments(
                        Status.NOT_FOUND.withDescription("no attempt").asRuntimeException(),
                        Kind.UNKNOWN_OPERATION,
                        "no attempt"),
                arguments(new InvalidInputException("'x' is not an ID"), Kind.REFUSED, "'x' is not an ID"),
                arguments(new IllegalArgumentException("capacity < 0"), Kind.INTERNAL, "IllegalArgumentException"));
    }

    @ParameterizedTest
    @MethodSource("listFailures")
    void sendsKindAndCauseToManager(Exception failure, Kind expectedKind, String expectedText) {
        AgentException received = AgentErrors.decodeError("node1", sendFailure(new CompletionException(failure)));

        assertThat(received.getKind()).isEqualTo(expectedKind);
        assertThat(received)
                .hasMessageContainingAll("node1", expectedText)
                .hasMessageNotContaining("CompletionException");
    }

    @Test
    void distinguishesAnswerWithoutKindFromNoAnswer() {
        Metadata trailers = new Metadata();
        trailers.put(Metadata.Key.of("content-type", Metadata.ASCII_STRING_MARSHALLER), "application/grpc");

        assertThat(AgentErrors.decodeError("node1", Status.UNAVAILABLE.asException(trailers))
                        .getKind())
                .isEqualTo(Kind.NODE_UNAVAILABLE);
        assertThat(AgentErrors.decodeError("node1", Status.UNAVAILABLE.asException(new Metadata()))
                        .getKind())
                .isEqualTo(Kind.NO_ANSWER);
    }

    private static Throwable sendFailure(Exception failure) {
        List<Throwable> errors = new ArrayList<>();
        CallErrors.answerCall(
                new StreamObserver<String>() {
                    @Override
                    public void onNext(String response) {}

                    @Override
                    public void onError(Throwable error) {
                        errors.add(error);
                    }

                    @Override
                    public void onCompleted() {}
                },
                () -> {
                    throw failure;
                });
        return errors.get(0);
    }
}
