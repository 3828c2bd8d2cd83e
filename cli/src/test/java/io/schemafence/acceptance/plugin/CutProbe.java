package io.schemafence.acceptance.plugin;

import com.google.protobuf.ByteString;
import io.schemafence.acceptance.plugin.PluginProbe.OpenSnapshot;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.log.CutRequest;
import io.schemafence.protocol.log.CutResult;
import io.schemafence.protocol.log.FallbackCause;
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
record CutProbe(PluginProbe plugin, String logId, Map<ByteString, TableBase> bases) {
    static CutProbe startLog(PluginProbe plugin, String... excludes) {
        ReadLogRequest request = ReadLogRequest.newBuilder()
                .addSelections(LogSelection.newBuilder().addAllExcludes(List.of(excludes)))
                .setMinimumFreeBytes(0)
                .build();
        return new CutProbe(
                plugin, plugin.client().call(PluginMethods.READ_LOG, request).getLogId(), new HashMap<>());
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

    private CutRequest describeBases() {
        CutRequest.Builder request = CutRequest.newBuilder().setLogId(logId);
        bases.forEach((tableId, base) ->
                request.addKnownBasesBuilder().setTableId(tableId).setBase(base));
        return request.build();
    }
}
