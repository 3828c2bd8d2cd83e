package io.schemafence.plugin.ddl;

import com.google.common.collect.MapMaker;
import io.schemafence.plugin.schema.SchemaConverter;
import java.io.IOException;
import java.util.Map;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.io.util.DataInputBuffer;
import org.apache.cassandra.io.util.DataOutputBuffer;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.serialization.Version;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that other nodes can read a cluster metadata back unchanged. Cassandra 6.0-alpha2 cannot deserialize a masked
 * column, omits {@code auto_repair}, miscalculates the size of some constraints and loses the constant of others
 * (CASSANDRA-21818). An unreadable log entry would stop every node from following the log.
 */
final class SerializationCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(SerializationCheck.class);

    private final Map<KeyspaceMetadata, Boolean> resultsByIdentity =
            new MapMaker().weakKeys().makeMap();

    boolean isLossless(ClusterMetadata metadata) {
        Version version = Version.minCommonSerializationVersion();
        long maxEntrySize = DatabaseDescriptor.getMaxMutationSize() * 9L / 10;
        return metadata.schema.getKeyspaces().stream()
                        .allMatch(keyspace ->
                                resultsByIdentity.computeIfAbsent(keyspace, key -> survivesRoundTrip(key, version)))
                && ClusterMetadata.serializer.serializedSize(metadata, version) < maxEntrySize;
    }

    private static boolean survivesRoundTrip(KeyspaceMetadata keyspace, Version version) {
        try (DataOutputBuffer output = new DataOutputBuffer()) {
            // The lost constant is a derived field, which no comparison of definitions sees.
            if (keyspace.tables.stream()
                    .flatMap(table -> table.columns().stream())
                    .anyMatch(ColumnMetadata::hasConstraint)) {
                throw new IOException("a column has a constraint");
            }
            KeyspaceMetadata.serializer.serialize(keyspace, output, version);
            KeyspaceMetadata copy =
                    KeyspaceMetadata.serializer.deserialize(new DataInputBuffer(output.buffer(), false), version);

            if (output.getLength() != KeyspaceMetadata.serializer.serializedSize(keyspace, version)
                    || !new SchemaConverter().isEquivalent(copy, keyspace)) {
                throw new IOException("the copy or its size differs");
            }
            return true;
        } catch (IOException | RuntimeException | AssertionError e) {
            LOGGER.info(
                    "Keyspace {} does not survive serialization ({}), so the restore commits one statement at a time",
                    keyspace.name,
                    e.toString());
            return false;
        }
    }
}
