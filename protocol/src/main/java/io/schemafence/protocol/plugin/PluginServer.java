package io.schemafence.protocol.plugin;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;

/**
 * Serves a {@link MethodTable} on a Unix socket that only the process's user can open. Nothing that a handler throws
 * reaches the thread's uncaught exception handler, which in Cassandra can stop the node.
 */
public final class PluginServer implements AutoCloseable {
    static final int MAX_REQUEST_BYTES = 16 << 20;

    private static final int MAX_HEADER_BYTES = 1024;
    private static final int MAX_CONCURRENT_CALLS = 32;
    private static final int BACKLOG = 256;
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration ACCEPT_RETRY_DELAY = Duration.ofSeconds(1);
    private static final CallStatus OK =
            CallStatus.newBuilder().setCode(CallStatus.Code.OK).build();

    private final ServerSocketChannel listener;
    private final MethodTable methods;
    private final ExecutorService executor;
    private final BiConsumer<String, Throwable> errorLog;
    private final Semaphore callPermits = new Semaphore(MAX_CONCURRENT_CALLS);

    private PluginServer(
            ServerSocketChannel listener,
            MethodTable methods,
            ThreadFactory threads,
            BiConsumer<String, Throwable> errorLog) {
        this.listener = listener;
        this.methods = methods;
        this.executor = Executors.newCachedThreadPool(threads);
        this.errorLog = errorLog;
    }

    /**
     * Listens at {@code socketPath}, in place of any socket that is there.
     *
     * @param errorLog receives a message and the cause of each unexpected failure
     */
    public static PluginServer start(
            Path socketPath, MethodTable methods, ThreadFactory threads, BiConsumer<String, Throwable> errorLog)
            throws IOException {
        PluginServer server = new PluginServer(bindOwnerOnly(socketPath.toAbsolutePath()), methods, threads, errorLog);
        server.executor.execute(server::acceptCalls);
        return server;
    }

    /** Binds in a private directory and then renames, because a new socket's mode depends on the umask. */
    private static ServerSocketChannel bindOwnerOnly(Path socketPath) throws IOException {
        if (Files.isRegularFile(socketPath)) {
            throw new IOException("The plugin's socket path " + socketPath + " is a regular file");
        }
        var ownerOnly = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
        Files.createDirectories(socketPath.resolveSibling(""), ownerOnly);
        // A short name, because the path of a Unix socket is limited to about 100 bytes.
        String directoryName =
                HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
        Path directory = Files.createDirectory(socketPath.resolveSibling(directoryName), ownerOnly);
        Path temporaryPath = directory.resolve("s");
        ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
        try {
            listener.bind(UnixDomainSocketAddress.of(temporaryPath), BACKLOG);
            Files.setPosixFilePermissions(temporaryPath, PosixFilePermissions.fromString("rw-------"));
            Files.move(temporaryPath, socketPath, StandardCopyOption.ATOMIC_MOVE);
            return listener;
        } catch (IOException e) {
            listener.close();
            throw e;
        } finally {
            Files.deleteIfExists(temporaryPath);
            Files.delete(directory);
        }
    }

    private void acceptCalls() {
        while (listener.isOpen()) {
            callPermits.acquireUninterruptibly();
            try {
                SocketChannel socket = listener.accept();
                try {
                    executor.execute(() -> serveCall(socket));
                } catch (RejectedExecutionException e) {
                    socket.close();
                }
            } catch (ClosedChannelException e) {
                return;
            } catch (IOException | OutOfMemoryError e) {
                callPermits.release();
                errorLog.accept("Cannot accept a plugin call", e);
                LockSupport.parkNanos(ACCEPT_RETRY_DELAY.toNanos());
            }
        }
    }

    private void serveCall(SocketChannel socket) {
        try (MessageChannel channel = new MessageChannel(socket)) {
            answerCall(channel);
        } catch (IOException e) {
            // The client timed out, was interrupted or has exited, and reports that itself.
        } catch (RuntimeException | Error e) {
            errorLog.accept("Cannot answer a plugin call", e);
        } finally {
            callPermits.release();
        }
    }

    private void answerCall(MessageChannel channel) throws IOException {
        MethodTable.Reply reply;
        try {
            channel.startTimeout(REQUEST_TIMEOUT);
            String methodName =
                    CallHeader.parseFrom(channel.readBytes(MAX_HEADER_BYTES)).getMethod();
            byte[] request = channel.readBytes(MAX_REQUEST_BYTES);
            channel.cancelTimeout();
            reply = invokeHandler(methodName, request);
        } catch (PluginException e) {
            channel.write(CallStatus.newBuilder()
                    .setCode(e.getCode())
                    .setMessage(String.valueOf(e.getMessage()))
                    .build());
            return;
        }
        try {
            channel.write(OK, reply.message());
        } finally {
            reply.release().run();
        }
    }

    private MethodTable.Reply invokeHandler(String methodName, byte[] request) {
        try {
            return methods.invoke(methodName, request);
        } catch (PluginException e) {
            throw e;
        } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
            errorLog.accept("Plugin call " + methodName + " was refused", e);
            throw new PluginException(CallStatus.Code.INVALID_ARGUMENT, methodName + ": " + e.getMessage(), e);
        } catch (Exception | Error e) {
            errorLog.accept("Plugin call " + methodName + " failed", e);
            throw new PluginException(CallStatus.Code.INTERNAL, methodName + " failed in the node: " + e, e);
        }
    }

    /** Stops accepting calls. Running calls continue. The socket file stays, because a successor may own it. */
    @Override
    public void close() throws IOException {
        listener.close();
        executor.shutdown();
    }
}
