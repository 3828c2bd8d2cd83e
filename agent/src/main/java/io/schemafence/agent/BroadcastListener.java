package io.schemafence.agent;

import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.grpc.Server;
import io.schemafence.protocol.plugin.NodeStateRequest;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethods;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the agent's port on the node's broadcast address too, if that is another address of this host. A manager in
 * another network reaches only that one.
 */
final class BroadcastListener implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BroadcastListener.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setDaemon(true)
                    .setNameFormat("broadcast-listener")
                    .build());
    private final PluginClient plugin;
    private final InetAddress listenAddress;
    private final Function<InetAddress, Server> serverStarter;
    private volatile Optional<Server> server = Optional.empty();

    private BroadcastListener(
            PluginClient plugin, InetAddress listenAddress, Function<InetAddress, Server> serverStarter) {
        this.plugin = plugin;
        this.listenAddress = listenAddress;
        this.serverStarter = serverStarter;
    }

    /** Returns at once, and calls {@code serverStarter} when the node has reported its broadcast address. */
    static BroadcastListener start(
            PluginClient plugin, InetAddress listenAddress, Function<InetAddress, Server> serverStarter) {
        BroadcastListener listener = new BroadcastListener(plugin, listenAddress, serverStarter);
        var unused = listener.executor.scheduleWithFixedDelay(
                listener::pollNode, 0, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        return listener;
    }

    private void pollNode() {
        try {
            InetAddress broadcastAddress = InetAddresses.forString(
                    plugin.call(PluginMethods.GET_NODE_STATE, NodeStateRequest.getDefaultInstance())
                            .getAddress());
            executor.shutdown();
            if (!broadcastAddress.equals(listenAddress)) {
                server = Optional.of(serverStarter.apply(broadcastAddress));
            }
        } catch (PluginException e) {
            LOG.debug("The node's broadcast address is not known yet: {}", e.getMessage());
        } catch (UncheckedIOException e) {
            LOG.info("{}. That is expected if the broadcast address is translated by NAT", e.getMessage());
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
        server.ifPresent(Server::shutdownNow);
    }
}
