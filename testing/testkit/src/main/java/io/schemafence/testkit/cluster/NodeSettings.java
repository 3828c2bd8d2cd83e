package io.schemafence.testkit.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.schemafence.testkit.process.JvmProfile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to start one Cassandra node.
 *
 * @param seedAddress {@code host} or {@code host:storagePort}
 * @param jvmFlags appended to the default flags, so they take precedence
 * @param extraClasspath entries that precede Cassandra's jars
 * @param yaml top-level keys of cassandra.yaml that replace the defaults; a value may be null
 * @param pluginEnabled whether the plugin loads by {@code -javaagent}
 * @param stock whether the node has the JVM options and settings of Cassandra's own distribution
 */
public record NodeSettings(
        String address,
        Ports ports,
        String seedAddress,
        String clusterName,
        String datacenter,
        String rack,
        String heap,
        JvmProfile profile,
        List<String> jvmFlags,
        List<String> extraClasspath,
        Map<String, @Nullable Object> yaml,
        boolean pluginEnabled,
        boolean stock) {
    public static final String DEFAULT_DATACENTER = "datacenter1";

    public NodeSettings {
        checkArgument(heap.matches("[1-9][0-9]*[mMgG]"), "heap must be a size such as 512m or 2g: %s", heap);
        jvmFlags = List.copyOf(jvmFlags);
        extraClasspath = List.copyOf(extraClasspath);
        yaml = Collections.unmodifiableMap(new LinkedHashMap<>(yaml));
    }

    /** The ports of a node. Nodes that share an address need different ones. */
    public record Ports(int storage, int cql, int jmx) {
        public static final Ports DEFAULT = new Ports(7000, 9042, 7199);
    }

    public static Builder builder(String address, String seedAddress) {
        return new Builder(address, seedAddress);
    }

    /** Starts from a 512 MB node with the plugin and the light JVM profile. */
    public static final class Builder {
        private final String address;
        private Ports ports = Ports.DEFAULT;
        private String seedAddress;
        private String clusterName = "schemafence-local";
        private String datacenter = DEFAULT_DATACENTER;
        private String rack = "rack1";
        private String heap = "512m";
        private JvmProfile profile = JvmProfile.LIGHT;
        private final List<String> jvmFlags = new ArrayList<>();
        private final List<String> extraClasspath = new ArrayList<>();
        private final Map<String, @Nullable Object> yaml = new LinkedHashMap<>();
        private boolean pluginEnabled = true;
        private boolean stock;

        private Builder(String address, String seedAddress) {
            this.address = address;
            this.seedAddress = seedAddress;
        }

        public Builder ports(Ports value) {
            ports = value;
            return this;
        }

        public Builder seedAddress(String value) {
            seedAddress = value;
            return this;
        }

        public Builder clusterName(String value) {
            clusterName = value;
            return this;
        }

        public Builder datacenter(String value) {
            datacenter = value;
            return this;
        }

        public Builder rack(String value) {
            rack = value;
            return this;
        }

        public Builder heap(String value) {
            heap = value;
            return this;
        }

        public Builder profile(JvmProfile value) {
            profile = value;
            return this;
        }

        public Builder pluginEnabled(boolean value) {
            pluginEnabled = value;
            return this;
        }

        public Builder addJvmFlags(String... flags) {
            jvmFlags.addAll(List.of(flags));
            return this;
        }

        public Builder addClasspath(String entry) {
            extraClasspath.add(entry);
            return this;
        }

        public Builder putYaml(String key, @Nullable Object value) {
            yaml.put(key, value);
            return this;
        }

        /**
         * Skips the flushes of system tables after each schema change, which makes DDL several times faster. Off by
         * default, because it hides that DDL waits for the flush executors. Turn it on for tests that execute hundreds
         * of statements and do not restart a node. See journal/local-cluster.md.
         */
        public Builder skipSchemaFlushes() {
            return addJvmFlags("-Dcassandra.test.flush_local_schema_changes=false", "-Dcassandra.unsafesystem=true");
        }

        /**
         * Replaces sync calls by a commit log that is written before each acknowledgement, so that the node starts
         * faster and loses no write when killed. Off by default, because a power loss can corrupt the node. Turn it on
         * for disposable clusters that are not timed. See journal/local-cluster.md.
         */
        public Builder skipSyncCalls() {
            return addJvmFlags("-Dcassandra.skip_sync=true").putYaml("commitlog_sync", "batch");
        }

        /**
         * Discards the flags and YAML keys that were set so far, and gives the node the JVM options and settings of
         * Cassandra's own distribution. Off by default, because such a node starts slowly, needs more memory and has
         * the defects that docs/install.md lists. Turn it on for tests of faults that tuned nodes hide. See
         * journal/stock-nodes.md.
         */
        public Builder useStockSettings() {
            jvmFlags.clear();
            yaml.clear();
            stock = true;
            return profile(JvmProfile.STANDARD).heap("1g").addJvmFlags("-XX:ActiveProcessorCount=4");
        }

        public NodeSettings build() {
            return new NodeSettings(
                    address,
                    ports,
                    seedAddress,
                    clusterName,
                    datacenter,
                    rack,
                    heap,
                    profile,
                    jvmFlags,
                    extraClasspath,
                    yaml,
                    pluginEnabled,
                    stock);
        }
    }
}
