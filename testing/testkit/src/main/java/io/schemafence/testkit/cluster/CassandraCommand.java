package io.schemafence.testkit.cluster;

import com.google.common.net.HostAndPort;
import io.schemafence.testkit.process.ClassArchive;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Installation;
import io.schemafence.testkit.process.LogbackFile;
import io.schemafence.testkit.process.Polling;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the configuration files and the command line that start Cassandra from its Maven jars. */
final class CassandraCommand {
    private final Path directory;
    private final NodeSettings settings;
    private final NodeDefaults defaults;
    private final Installation installation = Installation.getCurrent();

    CassandraCommand(Path directory, NodeSettings settings) {
        this.directory = directory;
        this.settings = settings;
        defaults = settings.stock() ? NodeDefaults.STOCK : NodeDefaults.TUNED;
    }

    void writeConfiguration() throws IOException {
        Path configDirectory = directory.resolve("conf");
        Files.createDirectories(configDirectory.resolve("triggers"));
        Documents.writeDocument(Documents.YAML, configDirectory.resolve("cassandra.yaml"), buildYaml());
        LogbackFile.writeConfiguration(configDirectory);
        Files.write(configDirectory.resolve("cassandra-env.sh"), new byte[0], StandardOpenOption.CREATE);
        Files.writeString(
                configDirectory.resolve("cassandra-rackdc.properties"),
                "dc=" + settings.datacenter() + "\nrack=" + settings.rack() + "\n");
    }

    List<String> buildDaemonCommand(Path pluginSocket) throws IOException {
        List<String> flags = new ArrayList<>(ClassArchive.CASSANDRA.getFlags(settings.profile()));
        flags.addAll(List.of(
                "-ea",
                "-da:net.openhft...",
                "-Xmx" + settings.heap(),
                "-XX:+ExitOnOutOfMemoryError",
                "-javaagent:" + findJammJar(),
                "-Dio.netty.tryReflectionSetAccessible=true",
                "-Dcassandra-foreground=true",
                "-Dcassandra.skip_wait_for_gossip_to_settle=0",
                "-Dcassandra.ring_delay_ms=1000",
                "-Dcassandra.superuser_setup_delay_ms=0",
                "-Dcassandra.shutdown_announce_in_ms=0"));
        flags.addAll(defaults.daemonFlags());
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
        flags.addAll(readScriptFlags());
        flags.addAll(settings.jvmFlags());
        return buildCommand(flags, "org.apache.cassandra.service.CassandraDaemon", List.of());
    }

    /** Evaluates cassandra-env.sh as Cassandra's start script does. */
    private List<String> readScriptFlags() throws IOException {
        Path script = directory.resolve("conf/cassandra-env.sh");
        if (Files.size(script) == 0) {
            return List.of();
        }
        return CommandResult.runCommand(
                        List.of(
                                "sh",
                                "-c",
                                ". \"$0\"; for flag in $JVM_OPTS; do echo \"$flag\"; done",
                                script.toString()),
                        Map.of("JAVA", Installation.getJavaExecutable(), "JVM_OPTS", ""),
                        Polling.TIMEOUT)
                .requireSuccess()
                .stdout()
                .lines()
                .toList();
    }

    List<String> buildCommand(List<String> jvmFlags, String mainClass, List<String> arguments) {
        List<String> classpath = new ArrayList<>(settings.extraClasspath());
        classpath.addAll(List.of(
                ClassArchive.CASSANDRA.getClasspath(), directory.resolve("conf").toString()));
        List<String> command = new ArrayList<>(List.of(Installation.getJavaExecutable()));
        command.addAll(defaults.moduleFlags());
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
        yaml.putAll(new TreeMap<>(defaults.yaml()));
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
