package io.schemafence.acceptance.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.schemafence.acceptance.plugin.PluginProbe.OpenSnapshot;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.log.CutRequest;
import io.schemafence.protocol.log.CutResult;
import io.schemafence.protocol.log.FallbackCause;
import io.schemafence.protocol.log.FallbackSummary;
import io.schemafence.protocol.log.FallbackTables;
import io.schemafence.protocol.log.LogSelection;
import io.schemafence.protocol.log.ReadLogRequest;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.PluginMethods;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Starts a node's log, and offers each cut the bases of the earlier ones, as an agent does. */
record CutProbe(PluginProbe plugin, CutTables tables, String logId, Map<ByteString, TableBase> bases) {
    static CutProbe startLog(PluginProbe plugin, CutTables tables, String... excludes) {
        ReadLogRequest request = ReadLogRequest.newBuilder()
                .addSelections(LogSelection.newBuilder().addAllExcludes(List.of(excludes)))
                .setMinimumFreeBytes(0)
                .build();
        return new CutProbe(
                plugin,
                tables,
                plugin.client().call(PluginMethods.READ_LOG, request).getLogId(),
                new HashMap<>());
    }

    CreateSnapshotRequest describeCut(String include) {
        return PluginProbe.describeSnapshot(include).setCut(describeBases()).build();
    }

    CreateSnapshotRequest describeRenewal(ByteString... tableIds) {
        return PluginProbe.describeSnapshot("*")
                .clearIncludes()
                .setCut(CutRequest.newBuilder().setLogId(logId).addAllRefreshTableIds(List.of(tableIds)))
                .build();
    }

    /** Takes a cut, and keeps the bases that it yields. */
    CutResult takeCut(String include) {
        try (OpenSnapshot snapshot = plugin.openSnapshot(describeCut(include))) {
            CutResult result = snapshot.pinned().getCutResult();
            for (DataEntry entry : result.getBaseEntriesList()) {
                bases.put(entry.getTableId(), entry.getBase());
            }
            return result;
        }
    }

    FallbackTables listFallbacks() {
        return plugin.client().call(PluginMethods.LIST_FALLBACK_TABLES, describeBases());
    }

    Optional<FallbackCause> findCause(ByteString tableId) {
        return listFallbacks().getTablesList().stream()
                .filter(table -> table.getTableId().equals(tableId))
                .map(FallbackTables.Table::getCause)
                .findAny();
    }

    void assertReused(String table) {
        CutResult result = takeCut(table);
        assertThat(listReusedIds(result)).as("%s", result).containsExactly(CutTables.toBytes(tables.readId(table)));
        assertThat(result.getBaseEntriesList()).isEmpty();
    }

    /** Requires that a cut pins {@code table} for {@code cause}, and that the next one uses the resulting base. */
    void assertRenewed(String table, FallbackCause cause) {
        CutResult result = takeCut(table);
        assertThat(findCauses(result, table)).as(table).containsExactly(cause);
        assertThat(result.getReusedTableCount()).isZero();
        assertReused(table);
    }

    void assertPinnedWithoutBase(String table, FallbackCause cause) {
        assertPinnedWithoutBase(table, table, cause);
    }

    void assertPinnedWithoutBase(String includeGlob, String table, FallbackCause cause) {
        try (OpenSnapshot cut = plugin.openSnapshot(describeCut(includeGlob))) {
            CutResult result = cut.pinned().getCutResult();
            assertThat(findCauses(result, table)).as(table).containsExactly(cause);
            assertThat(result.getReusedTableCount()).isZero();
            assertThat(result.getBaseEntriesList()).isEmpty();
            assertThat(cut.pinned().getTableIdsList()).contains(CutTables.toBytes(tables.readId(table)));
        }
    }

    static List<FallbackCause> findCauses(CutResult result, String table) {
        return result.getFallbacksList().stream()
                .filter(summary -> summary.getTablesList().contains(table))
                .map(FallbackSummary::getCause)
                .toList();
    }

    /** Returns the tables whose bases the last cut used, which had {@code result}. */
    List<ByteString> listReusedIds(CutResult result) {
        List<ByteString> tableIds = bases.keySet().stream()
                .filter(tableId -> !result.getUnusedBaseTableIdsList().contains(tableId))
                .filter(tableId -> result.getReusedTableIdsList().contains(tableId)
                        || result.getBaseEntriesList().stream()
                                .noneMatch(entry -> entry.getTableId().equals(tableId)))
                .toList();
        assertThat(tableIds).hasSize(result.getReusedTableCount());
        return tableIds;
    }

    /** The plugin compares versions by value, so its slots outlast a request that has all bases. */
    CutRequest describeBases() {
        CutRequest.Builder request = CutRequest.newBuilder().setLogId(logId).setBaseVersion(1);
        bases.forEach((tableId, base) ->
                request.addKnownBasesBuilder().setTableId(tableId).setBase(base));
        return request.build();
    }
}
