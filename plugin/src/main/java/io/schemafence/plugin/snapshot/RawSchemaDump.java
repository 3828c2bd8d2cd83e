package io.schemafence.plugin.snapshot;

import io.schemafence.plugin.memtable.MemtableFlush;
import io.schemafence.plugin.node.PluginDirectory;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.plugin.PinnedSstable;
import io.schemafence.protocol.plugin.RawSchema;
import java.io.BufferedOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.io.util.WrappedDataOutputStreamPlus;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.membership.NodeVersion;
import org.apache.cassandra.tcm.serialization.VerboseMetadataSerializer;

/** Saves the node's own view of the schema for a data-only backup. */
final class RawSchemaDump {
    private final SstablePinner sstables;
    private final SchemaConverter converter;
    private final Path spoolDirectory;

    RawSchemaDump(SstablePinner sstables, SchemaConverter converter, Path spoolDirectory) {
        this.sstables = sstables;
        this.converter = converter;
        this.spoolDirectory = spoolDirectory;
    }

    RawSchema dumpSchema(Snapshot snapshot) throws Exception {
        ClusterMetadata metadata = ClusterMetadata.current();
        RawSchema.Builder result = RawSchema.newBuilder().setSchema(converter.convertSchema(metadata));
        Path dump = Files.createTempFile(Files.createDirectories(spoolDirectory), "cluster-metadata", ".bin");
        List<Pin> pins = new ArrayList<>();
        try {
            try (var output = new WrappedDataOutputStreamPlus(new BufferedOutputStream(Files.newOutputStream(dump)))) {
                VerboseMetadataSerializer.serialize(
                        ClusterMetadata.serializer, metadata, output, NodeVersion.CURRENT.serializationVersion());
            }
            result.addFilesBuilder().setName("cluster-metadata.bin").setPath(dump.toString());
            for (ColumnFamilyStore store :
                    Keyspace.open(SchemaConstants.SCHEMA_KEYSPACE_NAME).getColumnFamilyStores()) {
                MemtableFlush.flushTable(store);
                sstables.pinTable(store, pins);
            }
            pins.forEach(pin -> addFiles(pin.describeEntry().getSstable(), result));
        } finally {
            snapshot.runAtEnd(() -> {
                pins.forEach(Pin::release);
                PluginDirectory.deleteTemporaryFile(dump);
            });
        }
        snapshot.checkActive();
        return result.build();
    }

    private static void addFiles(PinnedSstable sstable, RawSchema.Builder result) {
        for (String component : sstable.getComponentsList()) {
            Path file = Path.of(sstable.getDirectory(), sstable.getName() + "-" + component);
            Path fromKeyspace = file.subpath(file.getNameCount() - 3, file.getNameCount());
            result.addFilesBuilder().setName(fromKeyspace.toString()).setPath(file.toString());
        }
    }
}
