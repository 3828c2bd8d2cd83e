package io.schemafence.plugin.log;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.apache.cassandra.io.util.DataOutputBuffer;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.vint.VIntCoding;

/** Removes the updates of dropped tables from a serialized mutation, which Cassandra cannot decode with them. */
public final class MutationFilter {
    private MutationFilter() {}

    /**
     * Writes {@code mutation} to {@code output} with only the updates of existing tables, and returns whether it has any.
     *
     * @param formerTables returns the definition that a table had at an epoch, for those that the current schema lacks
     * @throws IOException if the end of an update cannot be found, as without its table's definition
     */
    public static boolean copyExistingTables(
            ByteBuffer mutation,
            BiFunction<TableId, Long, Optional<TableMetadata>> formerTables,
            DataOutputBuffer output)
            throws IOException {
        ByteBuffer header = mutation.duplicate();
        output.writeByte(header.get());
        boolean needsDefinitions = VIntCoding.readUnsignedVInt32(header) > 1;
        ClusterMetadata metadata = ClusterMetadata.current();
        DistributedSchema schema = metadata.schema;
        Map<TableId, Long> definitionEpochs = new HashMap<>();
        MutationSplitter splitter = new MutationSplitter(
                (id, epoch) -> {
                    definitionEpochs.put(id, epoch);
                    TableMetadata existing = epoch > metadata.epoch.getEpoch() ? null : schema.getTableMetadata(id);
                    return existing == null && needsDefinitions
                            ? formerTables.apply(id, epoch).orElse(null)
                            : existing;
                },
                table -> schema.getTableMetadata(table.id) != null);

        List<TableId> copiedIds = new ArrayList<>();
        try (DataOutputBuffer updates = new DataOutputBuffer()) {
            splitter.splitMutation(0, mutation, (id, position, bytes, offset, length) -> {
                copiedIds.add(id);
                id.serialize(updates);
                updates.writeUnsignedVInt(
                        requireNonNull(definitionEpochs.get(id)).longValue());
                updates.write(bytes, offset, length);
            });
            output.writeUnsignedVInt32(copiedIds.size());
            output.write(updates.buffer());
        }
        return !copiedIds.isEmpty();
    }
}
