package io.schemafence.testkit.cluster;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;

import io.schemafence.testkit.process.JvmProfile;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a local cluster.
 *
 * @param subnet the first three octets of every address
 * @param agentsEnabled whether each node gets an agent
 * @param config dotted keys of schemafence.yaml that replace the generated values
 * @param environment variables added for agents, managers and commands; stored in the cluster's directory
 */
public record ClusterSettings(
        String subnet,
        List<NodeSettings> nodes,
        int cmsCount,
        int managerCount,
        boolean agentsEnabled,
        JvmProfile profile,
        Map<String, Object> config,
        Map<String, String> environment) {
    public static final String CONTINUOUS_KEY = "continuous.enabled";
    public static final String WINDOW_KEY = "continuous.window";

    private static final int MAX_ADDRESS_COUNT = 250;

    public ClusterSettings {
        checkInput(
                subnet.matches("127(\\.(25[0-5]|2[0-4][0-9]|1[0-9][0-9]|[1-9]?[0-9])){2}"),
                "subnet must be three octets of a loopback address, such as 127.0.10: %s",
                subnet);
        checkRange("node count", nodes.size(), 1, MAX_ADDRESS_COUNT);
        checkRange("CMS member count", cmsCount, 1, nodes.size());
        checkRange("manager count", managerCount, 0, MAX_ADDRESS_COUNT);
        nodes = List.copyOf(nodes);
        config = Collections.unmodifiableMap(new LinkedHashMap<>(config));
        environment = Map.copyOf(environment);
    }

    public static Builder builder() {
        return new Builder();
    }

    ClusterSettings withNode(NodeSettings node) {
        return new ClusterSettings(
                subnet,
                Stream.concat(nodes.stream(), Stream.of(node)).toList(),
                cmsCount,
                managerCount,
                agentsEnabled,
                profile,
                config,
                environment);
    }

    private static void checkRange(String name, int value, int minimum, int maximum) {
        checkInput(value >= minimum && value <= maximum, "%s must be from %s to %s: %s", name, minimum, maximum, value);
    }

    /** Starts from three nodes in three racks, all CMS members, and one manager, with the light JVM profile. */
    public static final class Builder {
        private String subnet = "127.0.10";
        private int nodeCount = 3;
        private int rackCount = 3;
        private @Nullable Integer cmsCount;
        private int managerCount = 1;
        private boolean agentsEnabled = true;
        private boolean implicitlyContinuous;
        private JvmProfile profile = JvmProfile.LIGHT;
        private final Map<String, Object> config = new LinkedHashMap<>();
        private final Map<String, String> environment = new HashMap<>();
        private final List<BiConsumer<Integer, NodeSettings.Builder>> nodeCustomizers = new ArrayList<>();

        private Builder() {}

        public Builder subnet(String value) {
            subnet = value;
            return this;
        }

        public Builder nodeCount(int value) {
            nodeCount = value;
            return this;
        }

        public Builder rackCount(int value) {
            rackCount = value;
            return this;
        }

        /** The default is 3, or the node count if that is less. */
        public Builder cmsCount(int value) {
            cmsCount = value;
            return this;
        }

        public Builder managerCount(int value) {
            managerCount = value;
            return this;
        }

        public Builder profile(JvmProfile value) {
            profile = value;
            return this;
        }

        /** Starts Cassandra only: no agent and no manager. */
        public Builder disableServices() {
            agentsEnabled = false;
            return managerCount(0);
        }

        /** The default is the directory {@code repository} in the cluster's directory. */
        public Builder repository(URI uri) {
            return putConfig("repository.uri", uri.toString());
        }

        public Builder s3Endpoint(URI endpoint) {
            return putConfig("repository.s3.endpoint", endpoint.toString());
        }

        /** The default is off. */
        public Builder continuous(boolean enabled) {
            // Released versions reject the key, so off is its absence.
            config.compute(CONTINUOUS_KEY, (key, value) -> enabled ? true : null);
            implicitlyContinuous = false;
            return this;
        }

        /** Sets the mode of a test that does not call {@link #continuous}. */
        public Builder continuousByDefault(boolean enabled) {
            continuous(enabled);
            implicitlyContinuous = enabled;
            return this;
        }

        /** Returns whether only {@link #continuousByDefault} has turned continuous backup on. */
        public boolean isImplicitlyContinuous() {
            return implicitlyContinuous;
        }

        public Builder putConfig(String key, Object value) {
            config.put(key, value);
            return this;
        }

        public Builder putEnvironment(Map<String, String> variables) {
            environment.putAll(variables);
            return this;
        }

        public Builder configureNodes(Consumer<NodeSettings.Builder> customizer) {
            return configureEachNode((number, node) -> customizer.accept(node));
        }

        /** Calls {@code customizer} with each node's number, from 1, and its settings. */
        public Builder configureEachNode(BiConsumer<Integer, NodeSettings.Builder> customizer) {
            nodeCustomizers.add(customizer);
            return this;
        }

        /** Returns the settings of node {@code number}, which may exceed the node count, for a node added later. */
        public NodeSettings.Builder describeNode(int number) {
            NodeSettings.Builder node = NodeSettings.builder(subnet + "." + number, subnet + ".1")
                    .rack("rack" + ((number - 1) % rackCount + 1))
                    .profile(profile);
            nodeCustomizers.forEach(customizer -> customizer.accept(number, node));
            return node;
        }

        public ClusterSettings build() {
            checkRange("node count", nodeCount, 1, MAX_ADDRESS_COUNT);
            checkRange("rack count", rackCount, 1, MAX_ADDRESS_COUNT);
            List<NodeSettings> nodes = IntStream.rangeClosed(1, nodeCount)
                    .mapToObj(number -> describeNode(number).build())
                    .toList();
            return new ClusterSettings(
                    subnet,
                    nodes,
                    cmsCount == null ? Math.min(3, nodeCount) : cmsCount,
                    managerCount,
                    agentsEnabled,
                    profile,
                    config,
                    environment);
        }
    }
}
