package io.schemafence.agent.restore.peer;

import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.Empty;
import io.grpc.ChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.schemafence.agent.backup.CallErrors;
import io.schemafence.protocol.agent.PeerFragmentsGrpc;
import io.schemafence.protocol.tls.MutualTls;
import java.io.Closeable;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections from this agent to the peer ports of others. Thread-safe. */
public final class PeerChannels implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerChannels.class);

    /** A listing takes about 40 bytes for each MiB of a batch. */
    private static final int MAX_ANSWER_BYTES = 64 << 20;

    /** The first can meet a connection that broke unnoticed. A false result would make every node read the repository. */
    private static final int PING_COUNT = 3;

    private static final Duration PING_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    private final ChannelCredentials credentials;
    private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();

    public PeerChannels(ChannelCredentials credentials) {
        this.credentials = credentials;
    }

    /** Returns those of {@code endpoints} at which no agent of this cluster answers. */
    public List<String> findUnreachablePeers(List<String> endpoints) throws InterruptedException {
        List<String> unreachable = endpoints;
        for (int attempt = 0; attempt < PING_COUNT; attempt++) {
            unreachable = pingPeers(unreachable);
        }
        return unreachable;
    }

    /** Starts a call. If it gets no answer, the next one opens a new connection, without gRPC's backoff of up to 2 minutes. */
    <T> ListenableFuture<T> startCall(
            String endpoint,
            Duration timeout,
            Function<PeerFragmentsGrpc.PeerFragmentsFutureStub, ListenableFuture<T>> method) {
        ManagedChannel channel = channels.computeIfAbsent(endpoint, this::createChannel);
        return Futures.catching(
                method.apply(PeerFragmentsGrpc.newFutureStub(channel).withDeadlineAfter(timeout)),
                StatusRuntimeException.class,
                failure -> {
                    Status.Code code = failure.getStatus().getCode();
                    if ((code == Status.Code.UNAVAILABLE || code == Status.Code.DEADLINE_EXCEEDED)
                            && channels.remove(endpoint, channel)) {
                        channel.shutdown();
                    }
                    throw failure;
                },
                MoreExecutors.directExecutor());
    }

    @Override
    public void close() {
        channels.values().forEach(ManagedChannel::shutdownNow);
    }

    private List<String> pingPeers(List<String> endpoints) throws InterruptedException {
        Map<String, Future<Empty>> pings = Maps.toMap(
                endpoints,
                endpoint -> startCall(endpoint, PING_TIMEOUT, stub -> stub.pingPeer(Empty.getDefaultInstance())));
        List<String> unreachable = new ArrayList<>();
        for (Map.Entry<String, Future<Empty>> ping : pings.entrySet()) {
            try {
                ping.getValue().get();
            } catch (ExecutionException e) {
                LOG.info("The agent at {} does not answer: {}", ping.getKey(), CallErrors.describeFailure(e));
                unreachable.add(ping.getKey());
            }
        }
        return unreachable;
    }

    private ManagedChannel createChannel(String endpoint) {
        HostAndPort address = HostAndPort.fromString(endpoint);
        return NettyChannelBuilder.forAddress(new InetSocketAddress(address.getHost(), address.getPort()), credentials)
                .overrideAuthority(MutualTls.AGENT_NAME)
                .maxInboundMessageSize(MAX_ANSWER_BYTES)
                .idleTimeout(IDLE_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .disableRetry()
                .build();
    }
}
