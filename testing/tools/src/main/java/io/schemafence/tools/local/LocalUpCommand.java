package io.schemafence.tools.local;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.cluster.Documents;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.process.JvmProfile;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Creates a local cluster and starts it. A start that fails or is interrupted leaves no process running. */
@Command(name = "up", description = "Create a cluster, start it, and return when it is ready.")
final class LocalUpCommand extends ClusterCommand {
    private static final int MAX_NODE_PROCESSOR_COUNT = 4;

    @Option(names = "--nodes", paramLabel = "COUNT", description = "Cassandra nodes, each with an agent. Default: 3.")
    int nodeCount = 3;

    @Option(names = "--racks", paramLabel = "COUNT", description = "Racks, assigned to the nodes in turn. Default: 3.")
    int rackCount = 3;

    @Option(names = "--cms", paramLabel = "COUNT", description = "CMS members. Default: 3, or all nodes if fewer.")
    @Nullable
    Integer cmsCount;

    @Option(names = "--managers", paramLabel = "COUNT", description = "Managers. Default: 1.")
    int managerCount = 1;

    @Option(
            names = "--subnet",
            paramLabel = "SUBNET",
            description = "Node i has the address SUBNET.i. Default: 127.0.10.")
    String subnet = "127.0.10";

    @Option(names = "--heap", paramLabel = "SIZE", description = "Heap of each Cassandra node. Default: 512m.")
    String heap = "512m";

    @Option(
            names = "--cassandra-yaml",
            paramLabel = "KEY=VALUE",
            description = "A setting of cassandra.yaml. VALUE is YAML.")
    Map<String, String> cassandraYaml = new LinkedHashMap<>();

    @Option(
            names = "--repository",
            paramLabel = "URI",
            description = "file:///path or s3://bucket/prefix. Default: DIR/repository.")
    @Nullable
    URI repository;

    @Option(names = "--s3-endpoint", paramLabel = "URL", description = "The endpoint of an S3-compatible server.")
    @Nullable
    URI s3Endpoint;

    @Option(names = "--continuous", description = "Turn continuous backup on.")
    boolean continuous;

    @Override
    public Integer call() {
        LocalCluster cluster = LocalCluster.create(getDirectory(), buildSettings());
        getOutput()
                .printMessage("Starting the cluster on " + subnet + ".*; logs are in " + cluster.getDirectory()
                        + "/*/output.log");
        Runnable cleanup = () -> {
            cluster.close();
            cluster.writeDescription();
        };
        return FailureCleanup.runCommand(cleanup, () -> {
            cluster.start();
            return printCluster(
                    cluster,
                    "The cluster is ready. Use it with:\n  export SCHEMAFENCE_CONFIG="
                            + cluster.getCli().configFile().path());
        });
    }

    private ClusterSettings buildSettings() {
        int processorCount =
                Math.min(MAX_NODE_PROCESSOR_COUNT, Runtime.getRuntime().availableProcessors());
        ClusterSettings.Builder settings = ClusterSettings.builder()
                .profile(JvmProfile.STANDARD)
                .subnet(subnet)
                .nodeCount(nodeCount)
                .rackCount(rackCount)
                .managerCount(managerCount)
                .continuous(continuous)
                .configureNodes(node -> {
                    node.heap(heap).addJvmFlags("-XX:ActiveProcessorCount=" + processorCount);
                    cassandraYaml.forEach((key, value) -> node.putYaml(key, parseYamlValue(key, value)));
                });
        Optional.ofNullable(cmsCount).ifPresent(settings::cmsCount);
        Optional.ofNullable(repository).ifPresent(settings::repository);
        Optional.ofNullable(s3Endpoint).ifPresent(settings::s3Endpoint);
        return settings.build();
    }

    private static @Nullable Object parseYamlValue(String key, String value) {
        try {
            return value.isBlank() ? null : Documents.YAML.readValue(value, Object.class);
        } catch (JsonProcessingException e) {
            throw new InvalidInputException("--cassandra-yaml " + key + " is not valid YAML: " + value, e);
        }
    }
}
