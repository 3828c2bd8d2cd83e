package io.schemafence.agent.restore.plan;

import com.google.common.collect.ImmutableRangeSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A table to stage, or the part of it in some token ranges.
 *
 * @param definition a serialized TableDefinition, which takes a tenth of the memory of a parsed one
 * @param sourceRanges the source nodes to read, with the tokens that each replicated
 * @param targetRanges the tokens that the result holds
 * @param disks all tokens of the target node, which include {@code targetRanges}
 * @param skippedRanges the tokens in which a source node is not read, because one of its files is unreadable
 */
public record PlannedTable(
        TableId id,
        ByteString definition,
        String sourceKeyspace,
        Map<HostId, ImmutableRangeSet<Long>> sourceRanges,
        ImmutableRangeSet<Long> targetRanges,
        List<TargetDisk> disks,
        Map<HostId, ImmutableRangeSet<Long>> skippedRanges) {

    public static PlannedTable create(
            ByteString definition,
            String sourceKeyspace,
            Map<HostId, ImmutableRangeSet<Long>> sourceRanges,
            ImmutableRangeSet<Long> targetRanges,
            List<TargetDisk> disks) {
        return new PlannedTable(
                TableId.fromBytes(parseDefinition(definition).getId()),
                definition,
                sourceKeyspace,
                sourceRanges,
                targetRanges,
                disks,
                Map.of());
    }

    /** Returns the part that lies in {@code ranges}. */
    public PlannedTable selectRanges(ImmutableRangeSet<Long> ranges) {
        ImmutableRangeSet<Long> selected = targetRanges.intersection(ranges);
        Map<HostId, ImmutableRangeSet<Long>> sources = new TreeMap<>(sourceRanges);
        sources.values().removeIf(owned -> selected.asRanges().stream().noneMatch(owned::intersects));
        return new PlannedTable(id, definition, sourceKeyspace, sources, selected, disks, skippedRanges);
    }

    /** Returns the same part, read from {@code sources} except for {@code ranges} of one node. */
    public PlannedTable skipReplica(
            HostId hostId, ImmutableRangeSet<Long> ranges, Map<HostId, ImmutableRangeSet<Long>> sources) {
        Map<HostId, ImmutableRangeSet<Long>> skipped = new TreeMap<>(skippedRanges);
        skipped.merge(hostId, ranges.intersection(targetRanges), ImmutableRangeSet::union);
        return new PlannedTable(id, definition, sourceKeyspace, sources, targetRanges, disks, skipped);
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
