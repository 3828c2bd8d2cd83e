package io.schemafence.agent.attach;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.Empty;
import com.sun.tools.attach.AgentInitializationException;
import com.sun.tools.attach.AgentLoadException;
import com.sun.tools.attach.VirtualMachine;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginBuild;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethods;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this version's plugin loaded in the node: after the agent starts, the node restarts or the agent is upgraded. */
public final class PluginAttacher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PluginAttacher.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

    private final AttachSettings settings;
    private final String buildId;
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setDaemon(true)
                    .setNameFormat("plugin-attacher")
                    .build());
    private volatile Optional<String> problem = Optional.empty();

    private PluginAttacher(AttachSettings settings) {
        this.settings = settings;
        this.buildId = computeInstalledBuildId();
    }

    public static PluginAttacher start(AttachSettings settings) {
        PluginAttacher attacher = new PluginAttacher(settings);
        var unused = attacher.executor.scheduleWithFixedDelay(
                attacher::checkPlugin, 0, CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        return attacher;
    }

    /** Returns why the last check could not load the plugin, with the remedy. */
    public Optional<String> getProblem() {
        return problem;
    }

    private void checkPlugin() {
        try {
            if (!isCurrentPluginLoaded()) {
                attachPlugin();
            }
            problem = Optional.empty();
        } catch (Exception e) {
            String message = "Cannot load the plugin: " + e.getMessage();
            if (!problem.equals(Optional.of(message)) && !executor.isShutdown()) {
                LOG.warn(message);
            }
            problem = Optional.of(message);
        }
    }

    private boolean isCurrentPluginLoaded() {
        try {
            return new PluginClient(settings.socketPath())
                    .call(PluginMethods.GET_INFO, Empty.getDefaultInstance(), CALL_TIMEOUT)
                    .getBuildId()
                    .equals(buildId);
        } catch (PluginException e) {
            if (e.getCode() == CallStatus.Code.UNAVAILABLE) {
                return false;
            }
            // A paused node still has its plugin, and replacing that would release its pins.
            throw e;
        }
    }

    private void attachPlugin() throws Exception {
        long processId = findNodeProcess();
        if (!computeInstalledBuildId().equals(buildId)) {
            throw new IOException("the jars in " + settings.pluginDirectory() + " have changed; restart the agent");
        }
        Path directory = settings.pluginDirectory().toAbsolutePath();
        VirtualMachine node = VirtualMachine.attach(Long.toString(processId));
        try {
            node.loadAgent(
                    directory.resolve("schemafence-plugin.jar").toString(),
                    settings.socketPath().toAbsolutePath() + "\n" + directory);
        } catch (AgentLoadException | AgentInitializationException e) {
            throw new IOException(
                    "process %d refused it (%s); Cassandra's user must be able to read %s and to create %s"
                            .formatted(processId, e.getMessage(), directory, settings.socketPath()),
                    e);
        } finally {
            node.detach();
        }
        LOG.info("Loaded plugin build {} into Cassandra process {}", buildId, processId);
    }

    private long findNodeProcess() throws IOException {
        if (InetAddress.getByName(settings.nodeAddress()).isAnyLocalAddress()) {
            throw new IOException("address %s selects no node; set agent.listen_address to Cassandra's listen_address"
                    .formatted(settings.nodeAddress()));
        }
        String endpoint = settings.nodeAddress() + " port " + settings.storagePort();
        long processId = NodeProcesses.findListener(
                        new InetSocketAddress(settings.nodeAddress(), settings.storagePort()))
                .orElseThrow(() -> new IOException(
                        "no process of user %s listens on %s; start Cassandra, and run the agent as Cassandra's user"
                                .formatted(System.getProperty("user.name"), endpoint)));
        if (!NodeProcesses.isCassandra(processId)) {
            throw new IOException(
                    "process %d listens on %s but is not Cassandra; correct the node's address and storage port"
                            .formatted(processId, endpoint));
        }
        return processId;
    }

    private String computeInstalledBuildId() {
        try {
            return PluginBuild.computeId(settings.pluginDirectory());
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the plugin's jars in " + settings.pluginDirectory(), e);
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
