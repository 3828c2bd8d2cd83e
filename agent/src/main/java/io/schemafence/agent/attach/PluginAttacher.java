package io.schemafence.agent.attach;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.Empty;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginBuild;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethods;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this version's plugin loaded in the node: after the agent starts, the node restarts or the agent is upgraded. */
public final class PluginAttacher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PluginAttacher.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

    private static final int MIN_JAVA_VERSION = 17;

    /** Each failed load prints a stack trace in the node's log, and its cause, such as a full disk, may pass. */
    private static final Duration LOAD_RETRY_DELAY = Duration.ofMinutes(10);

    private final AttachSettings settings;
    private final String buildId;
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setDaemon(true)
                    .setNameFormat("plugin-attacher")
                    .build());
    private volatile Optional<String> problem = Optional.empty();

    private @Nullable NodeJvm node;
    private @Nullable Stopwatch sinceFailedLoad;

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
            if (findLoadedBuild().map(loaded -> !loaded.equals(buildId)).orElse(settings.loadsMissingPlugin())) {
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

    private Optional<String> findLoadedBuild() {
        try {
            return Optional.of(new PluginClient(settings.socketPath())
                    .call(PluginMethods.GET_INFO, Empty.getDefaultInstance(), CALL_TIMEOUT)
                    .getBuildId());
        } catch (PluginException e) {
            if (e.getCode() == CallStatus.Code.UNAVAILABLE) {
                return Optional.empty();
            }
            // A paused node still has its plugin, and replacing that would release its pins.
            throw e;
        }
    }

    private void attachPlugin() throws Exception {
        long processId = findNodeProcess();
        NodeJvm jvm = node;
        if (jvm == null || jvm.getProcessId() != processId) {
            jvm = new NodeJvm(processId);
            node = jvm;
            sinceFailedLoad = null;
        }
        if (!computeInstalledBuildId().equals(buildId)) {
            throw new IOException("the jars in " + settings.pluginDirectory() + " have changed; restart the agent");
        }
        Path directory = settings.pluginDirectory().toAbsolutePath();
        Path jar = directory.resolve("schemafence-plugin.jar");
        Path socket = settings.socketPath().toAbsolutePath();
        checkMounts(jvm, jar, socket.resolveSibling(""));
        int javaVersion = jvm.readJavaVersion();
        if (javaVersion < MIN_JAVA_VERSION) {
            throw new IOException("Cassandra process %d runs on Java %d; start it on Java %d or later"
                    .formatted(processId, javaVersion, MIN_JAVA_VERSION));
        }
        if (sinceFailedLoad == null || sinceFailedLoad.elapsed().compareTo(LOAD_RETRY_DELAY) > 0) {
            sinceFailedLoad = jvm.loadAgent(jar, socket + "\n" + directory)
                            && findLoadedBuild().equals(Optional.of(buildId))
                    ? null
                    : Stopwatch.createStarted();
        }
        if (sinceFailedLoad != null) {
            throw new IOException(
                    "process %d did not start it; correct the cause in Cassandra's standard error, check that its user can read %s and create %s, and restart the agent"
                            .formatted(processId, directory, socket));
        }
        LOG.info("Loaded plugin build {} into Cassandra process {}", buildId, processId);
    }

    private static void checkMounts(NodeJvm jvm, Path jar, Path socketDirectory) throws IOException {
        if (!Files.isReadable(jvm.resolvePath(jar))) {
            throw new IOException(
                    "%s is not in the mount namespace of process %d; add BindReadOnlyPaths=%s to Cassandra's systemd unit"
                            .formatted(jar, jvm.getProcessId(), jar.getParent()));
        }
        Files.createDirectories(
                socketDirectory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Path nodeDirectory = jvm.resolvePath(socketDirectory);
        if (!Files.isWritable(nodeDirectory) || !Files.isSameFile(nodeDirectory, socketDirectory)) {
            throw new IOException(
                    "%s is read-only or absent in the mount namespace of process %d; add ReadWritePaths=%s to Cassandra's systemd unit, or set agent.state_directory to a directory that both can write"
                            .formatted(socketDirectory, jvm.getProcessId(), socketDirectory));
        }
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
                        "no process of user %s listens on %s; start Cassandra, and run the agent as Cassandra's user and group. If Cassandra has capabilities, %s"
                                .formatted(System.getProperty("user.name"), endpoint, NodeJvm.JAVA_AGENT_REMEDY)));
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
