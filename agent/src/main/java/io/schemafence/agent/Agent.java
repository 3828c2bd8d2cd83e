package io.schemafence.agent;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import io.grpc.BindableService;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerCredentials;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.schemafence.agent.attach.AttachSettings;
import io.schemafence.agent.attach.JavaAgentOption;
import io.schemafence.agent.attach.PluginAttacher;
import io.schemafence.agent.backup.NodeBackupService;
import io.schemafence.agent.backup.NodeCatalogMarkService;
import io.schemafence.agent.fill.NodeReplicaFillService;
import io.schemafence.agent.rate.CpuPriority;
import io.schemafence.agent.restore.NodeRestoreService;
import io.schemafence.agent.restore.NodeStaging;
import io.schemafence.agent.restore.peer.PeerChannels;
import io.schemafence.agent.restore.peer.PeerListener;
import io.schemafence.agent.schema.NodeSchemaService;
import io.schemafence.agent.upload.DigestWarmUp;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.tls.MutualTls;
import io.schemafence.repository.Repository;
import io.schemafence.store.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running agent: the composition root of this module. */
public final class Agent implements AutoCloseable {
    /** The largest request, a restore plan, holds the definitions of all restored tables. */
    public static final int MAX_REQUEST_BYTES = 32 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(Agent.class);

    private static final Duration MAX_CLEANING_RETRY_DELAY = Duration.ofMinutes(1);

    /** Closed in reverse order of creation. */
    private final Closer resources = Closer.create();

    private Agent() {}

    /**
     * Starts an agent and returns once it listens. Neither Cassandra nor the repository has to be reachable yet.
     *
     * @throws UncheckedIOException if it cannot listen on the configured address
     */
    public static Agent start(AgentSettings settings) {
        Agent agent = new Agent();
        try {
            agent.startServices(settings);
            return agent;
        } catch (RuntimeException e) {
            agent.close();
            throw e;
        }
    }

    @Override
    public void close() {
        try {
            resources.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private PluginAttacher startAttacher(AgentSettings settings, Path pluginSocket) {
        String nodeAddress =
                settings.listenAddress().map(InetAddress::getHostAddress).orElse("0.0.0.0");

        PluginAttacher attacher = PluginAttacher.start(new AttachSettings(
                nodeAddress,
                settings.storagePort(),
                pluginSocket,
                getPluginDirectory(),
                settings.pluginSocket().isEmpty()));
        resources.register(attacher::close);
        return attacher;
    }

    /** Returns the socket if the node would start without the plugin, and otherwise an empty string. */
    private static Supplier<String> watchJavaAgent(AgentSettings settings, Path pluginSocket) {
        JavaAgentOption option = new JavaAgentOption(settings.cassandraConfig(), getPluginDirectory(), pluginSocket);
        return Suppliers.memoizeWithExpiration(
                () -> settings.pluginSocket().isPresent() || option.isInstalled()
                        ? ""
                        : pluginSocket.toAbsolutePath().toString(),
                Duration.ofSeconds(2));
    }

    public static Path getPluginDirectory() {
        return getHomeDirectory().resolve("plugin");
    }

    private static Path getHomeDirectory() {
        return Path.of(
                requireNonNull(System.getProperty("schemafence.home"), "system property schemafence.home is not set"));
    }

    private void startServices(AgentSettings settings) {
        CpuPriority priority = new CpuPriority(settings.cpuCgroup());
        // The cgroup can outlast an agent that was killed at idle priority.
        priority.raisePriority(Duration.ofSeconds(1));
        DigestWarmUp.startInBackground();
        MutualTls tls = MutualTls.load(settings.tls());
        resources.register(tls::close);
        ObjectStore store = Repository.openStore(settings.repository());
        resources.register(store::close);
        // With its own client, a run waits for no permit or connection that the pack of a base holds.
        ObjectStore logStore = Repository.openStore(settings.repository());
        resources.register(logStore::close);
        Path pluginSocket =
                settings.pluginSocket().orElse(settings.stateDirectory().resolve(AgentSettings.SOCKET_NAME));
        Supplier<String> missingJavaAgent = watchJavaAgent(settings, pluginSocket);
        PluginClient plugin = new PluginClient(pluginSocket);
        NodeBackupService backupService = new NodeBackupService(
                store,
                logStore,
                plugin,
                settings.stateDirectory(),
                settings.repository()::applyEncryption,
                settings.minFreeBytes(),
                settings.adaptiveRate(),
                priority,
                startAttacher(settings, pluginSocket)::getProblem,
                state -> state.setAgentCertificateExpiryMillis(
                                tls.getCertificateExpiry().toEpochMilli())
                        .setMissingJavaagentSocket(missingJavaAgent.get())
                        .setPeerPort(settings.broadcastPeerPort()));
        resources.register(backupService::close);
        PeerListener peerListener = resources.register(new PeerListener(service -> openPort(
                settings,
                settings.peerPort(),
                plugin,
                tls.createPeerServerCredentials(),
                List.of(prioritizeCalls(service, priority)))));
        NodeStaging staging = new NodeStaging(
                store,
                plugin,
                backupService.getGovernor(),
                peerListener,
                resources.register(new PeerChannels(tls.createChannelCredentials())),
                getHomeDirectory(),
                Path.of(pluginSocket + ".d"));
        resources.register(staging);
        backupService
                .getBackgroundTasks()
                .startTask("restore-cleaning", MAX_CLEANING_RETRY_DELAY, staging::cleanAbandonedRestores);

        List<BindableService> services = List.of(
                backupService,
                prioritizeCalls(new NodeRestoreService(staging, priority), priority),
                new NodeSchemaService(plugin),
                new NodeCatalogMarkService(settings.stateDirectory().resolve("catalog")),
                new NodeReplicaFillService(plugin, staging::describeUnfinishedRestores));
        resources.register(openPort(settings, settings.port(), plugin, tls.createServerCredentials(), services));
        backupService.startWarmUp(store, settings.stateDirectory().resolve("warm-up"));
    }

    private static BindableService prioritizeCalls(BindableService service, CpuPriority priority) {
        return () -> ServerInterceptors.intercept(service, new ServerInterceptor() {
            @Override
            public <Q, R> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                priority.raiseRestorePriority();
                return next.startCall(call, headers);
            }
        });
    }

    /** Serves {@code services} on the listen address, and on the node's broadcast address, until the result is closed. */
    private static Closeable openPort(
            AgentSettings settings,
            int port,
            PluginClient plugin,
            ServerCredentials credentials,
            List<BindableService> services) {
        Closer servers = Closer.create();
        Server server =
                startServer(new InetSocketAddress(settings.listenAddress().orElse(null), port), credentials, services);
        servers.register(server::shutdownNow);
        if (settings.listenAddress().isPresent()) {
            BroadcastListener listener = BroadcastListener.start(
                    plugin,
                    settings.listenAddress().get(),
                    address -> startServer(new InetSocketAddress(address, port), credentials, services));
            servers.register(listener::close);
        }
        return servers;
    }

    private static Server startServer(
            InetSocketAddress address, ServerCredentials credentials, List<BindableService> services) {
        Server server = NettyServerBuilder.forAddress(address, credentials)
                .maxInboundMessageSize(MAX_REQUEST_BYTES)
                .permitKeepAliveTime(1, TimeUnit.SECONDS)
                .permitKeepAliveWithoutCalls(true)
                .addServices(services.stream().map(BindableService::bindService).toList())
                .build();
        try {
            server.start();
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "Cannot listen on " + address + ": "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
        LOG.info("Agent listening on {}", address);
        return server;
    }
}
