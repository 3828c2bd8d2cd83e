package io.schemafence.plugin.worker;

import io.schemafence.protocol.plugin.MethodTable;
import io.schemafence.protocol.plugin.PluginServer;
import io.schemafence.protocol.plugin.WorkerMethods;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import org.apache.cassandra.config.CassandraRelevantProperties;
import org.apache.cassandra.config.Config;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.utils.StorageCompatibilityMode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A JVM that has Cassandra's jars but runs no node. It serves the socket that its argument names, and exits when its
 * standard input closes, so it never outlives its parent.
 */
public final class WorkerMain {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerMain.class);

    private WorkerMain() {}

    public static void main(String[] arguments) {
        try {
            PrintStream parent = System.out;
            System.setOut(System.err);
            raiseOomScore();
            // Only Cassandra's metrics read this clock. Its default interval of 2 ms takes 2% of a core.
            CassandraRelevantProperties.APPROXIMATE_TIME_PRECISION_MS.setInt(1000);
            initializeCassandra();
            MethodTable methods = new MethodTable();
            methods.register(WorkerMethods.PING, request -> request);
            methods.register(WorkerMethods.BUILD_SSTABLES, SstableBuilder::buildSstables);
            methods.register(WorkerMethods.DECODE_GRANTS, GrantDecoder::decodeGrants);
            methods.register(WorkerMethods.DECODE_KEY_STRINGS, KeyStringDecoder::decodeKeyStrings);
            methods.register(WorkerMethods.COUNT_EXPIRED_CELLS, ExpiredCellCounter::countCells);
            try (PluginServer server =
                    PluginServer.start(Path.of(arguments[0]), methods, Executors.defaultThreadFactory(), LOG::error)) {
                parent.println(WorkerMethods.READY_LINE);
                System.in.transferTo(OutputStream.nullOutputStream());
            }
            Runtime.getRuntime().halt(0);
        } catch (IOException | RuntimeException | LinkageError e) {
            LOG.error("The SSTable worker has failed", e);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    /** Prepares Cassandra's classes for use without a node. */
    public static void initializeCassandra() {
        ((ch.qos.logback.classic.Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME))
                .setLevel(ch.qos.logback.classic.Level.ERROR);
        DatabaseDescriptor.clientInitialization(true, () -> {
            Config config = new Config();
            // The default mode writes a version that cannot hold an expiry after 2038.
            config.storage_compatibility_mode = StorageCompatibilityMode.NONE;
            return config;
        });
        DatabaseDescriptor.setPartitionerUnsafe(Murmur3Partitioner.instance);
    }

    /** Makes the kernel end this process before Cassandra when the host runs out of memory. */
    private static void raiseOomScore() {
        try {
            Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
        } catch (IOException e) {
            LOG.warn("The SSTable worker cannot set its oom_score_adj: {}", e.toString());
        }
    }
}
