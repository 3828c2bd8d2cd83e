package io.schemafence.plugin.restore;

import io.schemafence.protocol.plugin.MethodTable;
import io.schemafence.protocol.plugin.PluginServer;
import io.schemafence.protocol.plugin.StagingMethods;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import org.apache.cassandra.config.Config;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.utils.StorageCompatibilityMode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds SSTables for {@code schemafence download} in a JVM that has Cassandra's jars but runs no node. It serves the
 * socket that its argument names, and exits when its standard input closes, so it never outlives its parent.
 */
public final class OfflineConverter {
    private static final Logger LOG = LoggerFactory.getLogger(OfflineConverter.class);

    private OfflineConverter() {}

    public static void main(String[] arguments) throws IOException {

        PrintStream parent = System.out;
        System.setOut(System.err);
        initializeCassandra();

        MethodTable methods = new MethodTable();
        methods.register(StagingMethods.BUILD_SSTABLE, SstableBuilder::buildSstable);
        try (PluginServer server =
                PluginServer.start(Path.of(arguments[0]), methods, Executors.defaultThreadFactory(), LOG::debug)) {
            parent.println("ready");
            System.in.transferTo(OutputStream.nullOutputStream());
        }
        Runtime.getRuntime().halt(0);
    }

    static void initializeCassandra() {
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
}
