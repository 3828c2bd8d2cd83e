package io.schemafence.agent.restore.plan;

import com.google.common.collect.ImmutableRangeSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import java.util.Map;

/**
 * A table to stage.
 *
 * @param definition a serialized TableDefinition, which takes a tenth of the memory of a parsed one
 * @param sourceRanges the source nodes to read, with the tokens that each replicated
 * @param targetRanges the tokens that the result holds
 */
public record PlannedTable(
        TableId id,
        ByteString definition,
        Map<HostId, ImmutableRangeSet<Long>> sourceRanges,
        ImmutableRangeSet<Long> targetRanges) {
    public static PlannedTable create(
            ByteString definition,
            Map<HostId, ImmutableRangeSet<Long>> sourceRanges,
            ImmutableRangeSet<Long> targetRanges) {
        return new PlannedTable(
                TableId.fromBytes(parseDefinition(definition).getId()), definition, sourceRanges, targetRanges);
    }

    public String getQualifiedName() {
        TableDefinition table = parseDefinition();
        return table.getKeyspace() + "." + table.getName();
    }

    public TableDefinition parseDefinition() {
        return parseDefinition(definition);
    }

    private static TableDefinition parseDefinition(ByteString definition) {
        try {
            return TableDefinition.parseFrom(definition);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("definition is not a TableDefinition", e);
        }
    }
}
