package io.schemafence.plugin.node;

import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Properties;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.membership.NodeId;

/** Decides whether and from when the plugin may use Cassandra's classes. */
public final class NodeSupport {
    private static final String SUPPORTED_VERSION = "6.0-alpha2";
    private static final String VERSION_RESOURCE = "org/apache/cassandra/config/version.properties";

    private NodeSupport() {}

    /** Initializes no Cassandra class. */
    public static void checkVersion() throws IOException {
        Properties properties = new Properties();
        try (InputStream input = ClassLoader.getSystemResourceAsStream(VERSION_RESOURCE)) {
            if (input != null) {
                properties.load(input);
            }
        }
        String version = properties.getProperty("CassandraVersion", "unknown");
        if (!version.equals(SUPPORTED_VERSION)) {
            throw new PluginException(
                    CallStatus.Code.FAILED_PRECONDITION,
                    "Cassandra version %s is not supported: this plugin supports %s"
                            .formatted(version, SUPPORTED_VERSION));
        }
    }

    /**
     * Returns whether the node has replayed its commit log and has a host ID. Until the gossip thread exists this
     * touches no Cassandra class, because their static initializers must run in Cassandra's own order.
     */
    public static boolean hasStarted() {
        return isGossipThreadRunning() && isRegistered();
    }

    /** The node must have loaded its cluster metadata. */
    public static boolean isRegistered() {
        return !NodeId.UNREGISTERED.equals(ClusterMetadata.current().myNodeId());
    }

    public static void checkPartitioner() {
        String partitioner = DatabaseDescriptor.getPartitioner().getClass().getSimpleName();
        if (!partitioner.equals("Murmur3Partitioner")) {
            throw new PluginException(
                    CallStatus.Code.FAILED_PRECONDITION,
                    "Partitioner " + partitioner + " is not supported: only Murmur3Partitioner is");
        }
    }

    private static boolean isGossipThreadRunning() {
        ThreadGroup root = Thread.currentThread().getThreadGroup();
        while (root.getParent() != null) {
            root = root.getParent();
        }
        Thread[] threads = new Thread[2 * root.activeCount()];
        return Arrays.stream(threads, 0, root.enumerate(threads))
                .anyMatch(thread -> thread.getName().startsWith("GossipTasks"));
    }
}
