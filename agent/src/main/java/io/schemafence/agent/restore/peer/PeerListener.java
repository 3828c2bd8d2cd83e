package io.schemafence.agent.restore.peer;

import com.google.protobuf.Empty;
import io.grpc.BindableService;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.schemafence.agent.backup.CallErrors;
import io.schemafence.protocol.agent.FragmentBytes;
import io.schemafence.protocol.agent.FragmentListing;
import io.schemafence.protocol.agent.ListFragmentsRequest;
import io.schemafence.protocol.agent.PeerFragmentsGrpc;
import io.schemafence.protocol.agent.ReadFragmentsRequest;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.id.RestoreId;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens on the peer port while a restore runs or is being planned, and serves the running restores' fragments. Thread-safe. */
public final class PeerListener implements Closeable {
    /** The limit on the bytes that one call returns. */
    public static final int MAX_READ_BYTES = 1 << 20;

    /** Answers stay in direct memory until their callers have received them. */
    private static final int MAX_UNSENT_BYTES = 40 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(PeerListener.class);

    /** gRPC logs a stack trace for each answer that is being sent when a target cancels its call. The field keeps the filter. */
    private static final java.util.logging.Logger TRANSPORT_LOG =
            java.util.logging.Logger.getLogger("io.grpc.netty.shaded.io.grpc.netty.NettyServerHandler");

    static {
        TRANSPORT_LOG.setFilter(record -> !"Stream Error".equals(record.getMessage()));
    }

    private final Function<BindableService, Closeable> serverStarter;
    private final Map<String, FragmentSource> restores = new ConcurrentHashMap<>();
    private final Semaphore unsentBytes = new Semaphore(MAX_UNSENT_BYTES, true);
    private int leaseCount;
    private @Nullable Closeable server;

    /** {@code serverStarter} opens the port for one service, or throws {@link UncheckedIOException}. */
    public PeerListener(Function<BindableService, Closeable> serverStarter) {
        this.serverStarter = serverStarter;
    }

    /** Serves {@code source} until the restore is removed. The caller then calls {@link #tryOpenPort}. */
    public synchronized void addRestore(RestoreId restoreId, FragmentSource source) {
        restores.put(restoreId.value(), source);
    }

    public synchronized void removeRestore(RestoreId restoreId) {
        restores.remove(restoreId.value());
        closeUnusedPort();
    }

    /** Opens the port unless it is open. If that fails, the targets report this reader, and another agent takes its place. */
    public synchronized void tryOpenPort() {
        try {
            if (!restores.isEmpty()) {
                openPort();
            }
        } catch (UncheckedIOException e) {
            LOG.warn("Other agents cannot read from this one. {}", e.getMessage());
        }
    }

    /** Keeps the port open for {@code duration}, so that other agents can check that they reach it. */
    public synchronized void leasePort(Duration duration) {
        try {
            openPort();
        } catch (UncheckedIOException e) {
            throw new AgentException(AgentException.Kind.REFUSED, e.getMessage() + " (agent.peer_port)", e);
        }
        leaseCount++;
        CompletableFuture.delayedExecutor(duration.toMillis(), TimeUnit.MILLISECONDS)
                .execute(this::endLease);
    }

    @Override
    public synchronized void close() throws IOException {
        if (server != null) {
            server.close();
            server = null;
        }
    }

    private void openPort() {
        if (server == null) {
            server = serverStarter.apply(new Service());
        }
    }

    private synchronized void endLease() {
        leaseCount--;
        closeUnusedPort();
    }

    private void closeUnusedPort() {
        try {
            if (restores.isEmpty() && leaseCount == 0) {
                close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private FragmentSource getSource(String restoreId) {
        FragmentSource source = restores.get(restoreId);
        if (source == null) {
            throw Status.NOT_FOUND
                    .withDescription(restoreId + " is not running on this agent")
                    .asRuntimeException();
        }
        return source;
    }

    private final class Service extends PeerFragmentsGrpc.PeerFragmentsImplBase {
        @Override
        public void pingPeer(Empty request, StreamObserver<Empty> observer) {
            CallErrors.answerCall(observer, () -> request);
        }

        @Override
        public void listFragments(ListFragmentsRequest request, StreamObserver<FragmentListing> observer) {
            CallErrors.answerCall(
                    observer, () -> getSource(request.getRestoreId()).listFragments(request));
        }

        @Override
        public void readFragments(ReadFragmentsRequest request, StreamObserver<FragmentBytes> observer) {
            CallErrors.answerCall(observer, () -> {
                FragmentSource source = getSource(request.getRestoreId());
                int byteCount = FragmentStore.sumLengths(request);
                unsentBytes.acquire(byteCount);
                // gRPC runs exactly one of these handlers, after this method has returned.
                var call = (ServerCallStreamObserver<FragmentBytes>) observer;
                call.setOnCloseHandler(() -> unsentBytes.release(byteCount));
                call.setOnCancelHandler(() -> unsentBytes.release(byteCount));
                return FragmentBytes.newBuilder()
                        .setContent(source.readFragments(request))
                        .build();
            });
        }
    }
}
