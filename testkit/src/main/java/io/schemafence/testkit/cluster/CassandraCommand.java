package io.schemafence.testkit.cluster;

import com.google.common.net.HostAndPort;
import io.schemafence.testkit.process.Installation;
import io.schemafence.testkit.process.LogbackFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the configuration files and the command line that start Cassandra from its Maven jars. */
final class CassandraCommand {
    private static final List<String> OPENED_PACKAGES = List.of(
            "java.base/java.io",
            "java.base/java.lang",
            "java.base/java.lang.module",
            "java.base/java.lang.ref",
            "java.base/java.lang.reflect",
            "java.base/java.math",
            "java.base/java.net",
            "java.base/java.nio",
            "java.base/java.util",
            "java.base/java.util.concurrent",
            "java.base/java.util.concurrent.atomic",
            "java.base/jdk.internal.loader",
            "java.base/jdk.internal.math",
            "java.base/jdk.internal.misc",
            "java.base/jdk.internal.module",
            "java.base/jdk.internal.ref",
            "java.base/jdk.internal.reflect",
            "java.base/jdk.internal.util",
            "java.base/sun.nio.ch",
            "java.management/com.sun.jmx.remote.security",
            "java.management.rmi/com.sun.jmx.remote.internal.rmi",
            "java.rmi/sun.rmi.registry",
            "java.rmi/sun.rmi.server",
            "java.rmi/sun.rmi.transport.tcp",
            "java.sql/java.sql",
            "jdk.compiler/com.sun.tools.javac.file",
            "jdk.management/com.sun.management.internal",
            "jdk.unsupported/sun.misc");

    private final Path directory;
    private final NodeSettings settings;
    private final Installation installation = Installation.getCurrent();

    CassandraCommand(Path directory, NodeSettings settings) {
        this.directory = directory;
        this.settings = settings;
    }

    void writeConfiguration() throws IOException {
        Path configDirectory = directory.resolve("conf");
        Files.createDirectories(configDirectory.resolve("triggers"));
        Documents.writeDocument(Documents.YAML, configDirectory.resolve("cassandra.yaml"), buildYaml());
        LogbackFile.writeConfiguration(configDirectory);
        Files.writeString(
                configDirectory.resolve("cassandra-rackdc.properties"),
                "dc=" + settings.datacenter() + "\nrack=" + settings.rack() + "\n");
    }

    List<String> buildDaemonCommand(Path pluginSocket) throws IOException {
        List<String> flags = new ArrayList<>(settings.profile().getFlags());
        flags.addAll(List.of(
                "-Xmx" + settings.heap(),
                "-XX:+ExitOnOutOfMemoryError",
                "-javaagent:" + findJammJar(),
                "-Dio.netty.tryReflectionSetAccessible=true",
                "-Dcassandra-foreground=true",
                "-Dcassandra.skip_wait_for_gossip_to_settle=0",
                "-Dcassandra.ring_delay_ms=1000",
                "-Dcassandra.superuser_setup_delay_ms=0",
                "-Dcassandra.shutdown_announce_in_ms=0",
                "-Dcassandra.commitlog.ignorereplayerrors=true",
                "-Dcassandra.memtable_row_overhead_computation_step=2000"));
        // Cassandra's own JMX server binds 127.0.0.1. The JVM's binds the node's address, so all nodes use one port.
        flags.addAll(List.of(
                "-Djava.rmi.server.hostname=" + settings.address(),
                "-Dcom.sun.management.jmxremote.host=" + settings.address(),
                "-Dcom.sun.management.jmxremote.port=" + settings.ports().jmx(),
                "-Dcom.sun.management.jmxremote.rmi.port=" + settings.ports().jmx(),
                "-Dcom.sun.management.jmxremote.authenticate=false",
                "-Dcom.sun.management.jmxremote.ssl=false"));
        if (settings.pluginEnabled()) {
            flags.add("-javaagent:" + installation.getPluginJar() + "=" + pluginSocket);
        }
        flags.addAll(settings.jvmFlags());
        return buildCommand(flags, "org.apache.cassandra.service.CassandraDaemon", List.of());
    }

    List<String> buildCommand(List<String> jvmFlags, String mainClass, List<String> arguments) {
        List<String> classpath = new ArrayList<>(settings.extraClasspath());
        classpath.addAll(List.of(
                directory.resolve("conf").toString(),
                installation.getClasspath("cassandra"),
                installation.getClasspath("testnode")));
        List<String> command = new ArrayList<>(List.of(Installation.getJavaExecutable()));
        OPENED_PACKAGES.forEach(name -> command.add("--add-opens=" + name + "=ALL-UNNAMED"));
        command.add("-Dcassandra.storagedir=" + directory.resolve("storage"));
        command.addAll(jvmFlags);
        command.addAll(List.of("-cp", String.join(File.pathSeparator, classpath), mainClass));
        command.addAll(arguments);
        return command;
    }

    /** docs/local-cluster.md gives the reason for each value that differs from Cassandra's default. */
    private Map<String, @Nullable Object> buildYaml() {
        Map<String, @Nullable Object> yaml = new LinkedHashMap<>();
        yaml.put("cluster_name", settings.clusterName());
        yaml.put("listen_address", settings.address());
        yaml.put("rpc_address", settings.address());
        yaml.put("storage_port", settings.ports().storage());
        yaml.put("native_transport_port", settings.ports().cql());
        HostAndPort seed =
                HostAndPort.fromString(settings.seedAddress()).withDefaultPort(NodeSettings.Ports.DEFAULT.storage());
        yaml.put(
                "seed_provider",
                List.of(Map.of(
                        "class_name",
                        "org.apache.cassandra.locator.SimpleSeedProvider",
                        "parameters",
                        List.of(Map.of("seeds", seed.toString())))));
        yaml.put("partitioner", "org.apache.cassandra.dht.Murmur3Partitioner");
        yaml.put("initial_location_provider", "RackDCFileLocationProvider");
        yaml.put("node_proximity", "NetworkTopologyProximity");
        yaml.put("num_tokens", 16);
        yaml.put("auto_bootstrap", false);
        if ("periodic".equals(settings.yaml().getOrDefault("commitlog_sync", "periodic"))) {
            yaml.put("commitlog_sync", "periodic");
            yaml.put("commitlog_sync_period", "10000ms");
        }
        yaml.put(
                "discovery_timeout",
                seed.equals(HostAndPort.fromParts(
                                settings.address(), settings.ports().storage()))
                        ? "1s"
                        : "600s");
        yaml.put("progress_barrier_backoff", "100ms");
        yaml.put("cms_commit_retry_initial_delay", "200ms");
        yaml.put("cms_commit_retry_max_delay", "2s");
        yaml.put("internode_timeout", false);
        yaml.put("cursor_compaction_enabled", false);
        yaml.put("metadata_snapshot_frequency", Integer.MAX_VALUE);
        yaml.put("materialized_views_enabled", true);
        yaml.put("user_defined_functions_enabled", true);
        yaml.put("dynamic_data_masking_enabled", true);
        yaml.putAll(settings.yaml());
        return yaml;
    }

    private Path findJammJar() throws IOException {
        Path libraryDirectory = installation.homeDirectory().resolve("cassandra");
        try (Stream<Path> jars = Files.list(libraryDirectory)) {
            return jars.filter(jar -> jar.getFileName().toString().startsWith("jamm-"))
                    .findFirst()
                    .orElseThrow(() -> new NoSuchFileException(libraryDirectory + "/jamm-*.jar"));
        }
    }
}
