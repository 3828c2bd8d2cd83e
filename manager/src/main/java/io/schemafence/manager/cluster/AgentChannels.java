package io.schemafence.manager.cluster;

import com.google.common.net.HostAndPort;
import io.grpc.Channel;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.schemafence.protocol.tls.MutualTls;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** One mutual TLS connection to each agent. Thread-safe. */
public final class AgentChannels implements AutoCloseable {
    private static final int MAX_MESSAGE_BYTES = 256 << 20;

    private final Map<String, ManagedChannel> channelsByEndpoint = new ConcurrentHashMap<>();
    private final MutualTls tls;
    private final int port;

    public AgentChannels(AgentConnectionSettings settings) {
        tls = MutualTls.load(settings.tls());
        port = settings.port();
    }

    /**
     * Returns the channel to the agent at {@code endpoint}, from {@code Cluster.getEndpoint}. Call this for every request: a channel whose
     * connection failed is replaced, because it would refuse calls throughout its backoff although the agent is back.
     * Callbacks of asynchronous calls run on a network thread and must not block.
     */
    public Channel getChannel(String endpoint) {
        return channelsByEndpoint.compute(endpoint, (key, channel) -> {
            if (channel != null) {
                if (channel.getState(false) != ConnectivityState.TRANSIENT_FAILURE) {
                    return channel;
                }
                channel.shutdown();
            }
            HostAndPort target = HostAndPort.fromString(endpoint).withDefaultPort(port);
            return Grpc.newChannelBuilderForAddress(target.getHost(), target.getPort(), tls.createChannelCredentials())
                    .overrideAuthority(MutualTls.AGENT_NAME)
                    .proxyDetector(socketAddress -> null)
                    .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                    .idleTimeout(2, TimeUnit.HOURS)
                    .directExecutor()
                    .build();
        });
    }

    /**
     * Makes later calls use a new connection, while calls in progress continue. A peer that lost power leaves a
     * connection on which every call times out.
     */
    void discardChannel(String endpoint, Channel channel) {
        if (channelsByEndpoint.remove(endpoint, channel)) {
            ((ManagedChannel) channel).shutdown();
        }
    }

    @Override
    public void close() {
        channelsByEndpoint.values().forEach(ManagedChannel::shutdownNow);
        tls.close();
    }
}
