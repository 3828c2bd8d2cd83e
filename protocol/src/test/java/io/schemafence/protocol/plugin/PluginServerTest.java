package io.schemafence.protocol.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PluginServerTest {
    private static final PluginMethod<BytesValue, BytesValue> METHOD =
            new PluginMethod<>("Echo", BytesValue.parser(), BytesValue.parser());
    private static final BytesValue EMPTY = BytesValue.getDefaultInstance();

    private final MethodTable methods = new MethodTable();
    private Path socketPath;
    private PluginServer server;
    private PluginClient client;

    @BeforeEach
    void setUpServer(@TempDir Path directory) throws IOException {
        socketPath = directory.resolve("run/plugin.sock");
        methods.register(METHOD, request -> request);
        server = startServer(socketPath);
        client = new PluginClient(socketPath);
    }

    @AfterEach
    void stopServer() throws IOException {
        server.close();
    }

    @Test
    void transfersMessagesUpToLimitAndRefusesLargerOnes() {
        Random random = new Random(1);
        for (int size : List.of(0, 1, 127, 128, 16 << 10, PluginServer.MAX_REQUEST_BYTES - 8)) {
            byte[] bytes = new byte[size];
            random.nextBytes(bytes);
            assertThat(client.call(METHOD, BytesValue.of(ByteString.copyFrom(bytes)))
                            .getValue()
                            .toByteArray())
                    .isEqualTo(bytes);
        }
        BytesValue oversized = BytesValue.of(ByteString.copyFrom(new byte[PluginServer.MAX_REQUEST_BYTES]));
        assertFailure(() -> client.call(METHOD, oversized), CallStatus.Code.RESOURCE_EXHAUSTED, "limit");
    }

    @Test
    void bufferOfAnUnreadResponseServesNoOtherCall() throws IOException {
        int size = 4 << 20;
        methods.registerWithBuffer(METHOD, (request, buffer) -> {
            ByteBuffer output = buffer.reserveBytes(size);
            while (output.position() < size) {
                output.put(request.getValue().byteAt(0));
            }
            return BytesValue.of(buffer.wrapContent());
        });
        ReusableBuffer responses = new ReusableBuffer();
        Consumer<String> checkCall = letter -> assertThat(
                        client.callWithBuffer(METHOD, BytesValue.of(ByteString.copyFromUtf8(letter)), responses)
                                .getValue())
                .isEqualTo(ByteString.copyFromUtf8(letter.repeat(size)));
        checkCall.accept("a");

        try (MessageChannel stalled = new MessageChannel(SocketChannel.open(UnixDomainSocketAddress.of(socketPath)))) {
            stalled.write(
                    CallHeader.newBuilder().setMethod(METHOD.name()).build(),
                    BytesValue.of(ByteString.copyFromUtf8("b")));
            assertThat(stalled.read(CallStatus.parser()).getCode()).isEqualTo(CallStatus.Code.OK);
            checkCall.accept("c");
            checkCall.accept("d");

            assertThat(stalled.read(BytesValue.parser()).getValue())
                    .isEqualTo(ByteString.copyFromUtf8("b".repeat(size)));
        }
    }

    @Test
    void onlyOwnerCanOpenSocket() throws IOException {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(socketPath)))
                .isEqualTo("rw-------");
    }

    @Test
    void keepsRegularFileAtSocketPath() throws IOException {
        Path file = Files.writeString(socketPath.resolveSibling("notes"), "text");

        assertThatThrownBy(() -> startServer(file)).hasMessageContaining("regular file");
        assertThat(file).hasContent("text");
    }

    @Test
    void reportsErrorsOfHandlerAndKeepsServing() {
        methods.register(METHOD, request -> {
            throw new OutOfMemoryError("no heap");
        });

        for (int index = 0; index < 100; index++) {
            assertFailure(() -> client.call(METHOD, EMPTY), CallStatus.Code.INTERNAL, "no heap");
        }
        assertFailure(
                () -> client.call(PluginMethods.GET_INFO, Empty.getDefaultInstance()),
                CallStatus.Code.UNIMPLEMENTED,
                "GetInfo");
    }

    @Test
    void blockedCallEndsByTimeoutOrInterrupt() {
        CountDownLatch released = new CountDownLatch(1);
        methods.register(METHOD, request -> {
            released.await();
            return request;
        });

        assertFailure(
                () -> client.call(METHOD, EMPTY, Duration.ofMillis(50)), CallStatus.Code.DEADLINE_EXCEEDED, "50 ms");
        Thread.currentThread().interrupt();
        assertFailure(() -> client.call(METHOD, EMPTY), CallStatus.Code.CANCELLED, "interrupted");

        assertThat(Thread.interrupted()).isTrue();
        released.countDown();
    }

    @Test
    void clientOutlivesServerRestart() throws IOException {
        server.close();
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertFailure(
                        () -> client.call(METHOD, EMPTY), CallStatus.Code.UNAVAILABLE, socketPath.toString()));

        server = startServer(socketPath);

        assertThat(client.call(METHOD, EMPTY)).isEqualTo(EMPTY);
    }

    private PluginServer startServer(Path path) throws IOException {
        return PluginServer.start(path, methods, Executors.defaultThreadFactory(), (message, cause) -> {});
    }

    private static void assertFailure(ThrowingCallable call, CallStatus.Code code, String message) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        PluginException.class,
                        error -> assertThat(error.getCode()).isEqualTo(code))
                .hasMessageContaining(message);
    }
}
