package io.schemafence.plugin.restore;

import io.schemafence.plugin.metadata.LogCatchUp;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.ImportSstablesRequest;
import io.schemafence.protocol.plugin.ImportSstablesResponse;
import io.schemafence.protocol.plugin.MethodTable;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.StagingMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.UUIDGen;

/** Answers {@link StagingMethods} inside a node. */
public final class StagingHandlers {
    /** A node applies the creation of thousands of tables for minutes. */
    private static final Duration EPOCH_TIMEOUT = Duration.ofHours(1);

    private StagingHandlers() {}

    public static void register(MethodTable methods) {

        methods.register(StagingMethods.GET_TARGET, TargetDescription::describeTarget);

        methods.register(StagingMethods.IMPORT_SSTABLES, StagingHandlers::importSstables);
    }

    private static ImportSstablesResponse importSstables(ImportSstablesRequest request) throws IOException {
        requireRunningNode();
        LogCatchUp.awaitEpoch(request.getEpoch(), EPOCH_TIMEOUT);
        TableId tableId = TableId.fromUUID(UUIDGen.getUUID(request.getTableId().asReadOnlyByteBuffer()));
        ColumnFamilyStore table = ColumnFamilyStore.getIfExists(tableId);
        if (table == null) {
            throw new PluginException(
                    CallStatus.Code.FAILED_PRECONDITION, "The target table " + tableId + " has been dropped");
        }
        Runnable precondition = () -> requireFillMark(table, request.getFillingRestoreId());
        precondition.run();
        DictionaryImport.importDictionaries(table, request.getDictionariesList());
        return new SstableImport(table).importSstables(request.getSstablesList(), precondition);
    }

    /** Keeps an agent that was paused from importing rows after the restore has ended without it. */
    private static void requireFillMark(ColumnFamilyStore table, String restoreId) {
        if (!restoreId.isEmpty()
                && !SchemaConverter.findFillingRestoreId(table.metadata()).equals(Optional.of(restoreId))) {
            throw new PluginException(
                    CallStatus.Code.FAILED_PRECONDITION,
                    "The table " + table.metadata() + " is no longer being filled by " + restoreId);
        }
        if (!restoreId.isEmpty() && table.metadata().params.compaction.isEnabled()) {
            throw new PluginException(
                    CallStatus.Code.FAILED_PRECONDITION,
                    "Another client turned on the compaction of table " + table.metadata()
                            + ", so an import could bring back deleted rows");
        }
    }

    /** A node that drains accepts no SSTable, and the import is repeated after its restart. */
    static void requireRunningNode() {
        StorageService node = StorageService.instance;
        if (node.isDraining() || node.isDrained()) {
            throw new PluginException(CallStatus.Code.UNAVAILABLE, "Cassandra is stopping");
        }
    }
}
