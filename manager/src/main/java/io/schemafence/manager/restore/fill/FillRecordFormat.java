package io.schemafence.manager.restore.fill;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.manager.restore.ring.FilledRanges;
import io.schemafence.protocol.fill.FillRecord;
import io.schemafence.protocol.fill.FillSummary;
import io.schemafence.protocol.fill.KeyspaceTables;
import io.schemafence.protocol.fill.UnfinishedRestores;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Builds and reads the {@link FillRecord} messages that the target's nodes store. */
public final class FillRecordFormat {
    private FillRecordFormat() {}

    /** Returns the first version of a record. */
    public static FillRecord.Builder createRecord(RestoreId id, Epoch epoch) {
        return FillRecord.newBuilder()
                .setSummary(FillSummary.newBuilder().setRestoreId(id.value()).setVersion(1))
                .setEpoch(epoch.value());
    }

    /**
     * Replaces what {@code record} says about the replicas of {@code tablesByKeyspace} with {@code filled}.
     *
     * @param confirmedNodes those whose fingerprints were read after the last node was filled
     */
    public static void setFilledRanges(
            FillRecord.Builder record,
            FilledRanges filled,
            Map<String, KeyspaceTables> tablesByKeyspace,
            Set<HostId> confirmedNodes) {
        Set<HostId> unconfirmed = Sets.difference(
                filled.getRing().getReplicas(), filled.getPendingNodes().isEmpty() ? confirmedNodes : Set.of());
        record.getSummaryBuilder().clearPendingHostIds().addAllPendingHostIds(encodeHostIds(filled.getPendingNodes()));
        record.clearGroups().clearFilledHostIds().clearUnconfirmedHostIds();
        if (!unconfirmed.isEmpty()) {
            record.addAllGroups(filled.encodeGroups(tablesByKeyspace))
                    .addAllFilledHostIds(encodeHostIds(filled.getFilledNodes()))
                    .addAllUnconfirmedHostIds(encodeHostIds(unconfirmed));
        }
    }

    /** Returns whether no node is left to fill or to confirm, no grant to write, and no guard to remove. */
    public static boolean isSettled(FillRecord record) {
        return record.getGroupsCount() == 0 && !record.getGrants().hasGuard() && !record.getGrantsUnwritten();
    }

    /** Returns the highest version of each record in {@code listings}. */
    public static Map<RestoreId, FillSummary> selectNewestSummaries(Collection<UnfinishedRestores> listings) {
        Map<RestoreId, FillSummary> newest = new TreeMap<>();
        listings.stream()
                .flatMap(listing -> listing.getRecordsList().stream())
                .forEach(summary -> newest.merge(
                        RestoreId.parse(summary.getRestoreId()),
                        summary,
                        (first, second) -> first.getVersion() >= second.getVersion() ? first : second));
        return newest;
    }

    public static Map<String, KeyspaceTables> groupTables(List<TablePlan> tables) {
        Map<String, KeyspaceTables.Builder> builders = new HashMap<>();
        for (TablePlan table : tables) {
            builders.computeIfAbsent(
                            table.getTarget().getKeyspace(),
                            keyspace -> KeyspaceTables.newBuilder().setKeyspace(keyspace))
                    .addTableIds(table.getTarget().getId());
        }
        return Map.copyOf(Maps.transformValues(builders, KeyspaceTables.Builder::build));
    }

    public static List<ByteString> encodeHostIds(Set<HostId> hostIds) {
        return hostIds.stream().sorted().map(HostId::toBytes).toList();
    }

    static Set<HostId> decodeHostIds(List<ByteString> hostIds) {
        return new TreeSet<>(hostIds.stream().map(HostId::fromBytes).toList());
    }
}
