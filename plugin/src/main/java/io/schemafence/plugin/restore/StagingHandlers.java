package io.schemafence.plugin.restore;

import io.schemafence.plugin.metadata.LogCatchUp;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.ImportSstablesRequest;
import io.schemafence.protocol.plugin.ImportSstablesResponse;
import io.schemafence.protocol.plugin.MethodTable;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.ReplicationOptions;
import io.schemafence.protocol.plugin.StagingMethods;
import io.schemafence.protocol.plugin.StagingTarget;
import io.schemafence.protocol.plugin.StagingTargetRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.schema.ReplicationParams;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.UUIDGen;

/** Answers {@link StagingMethods} inside a node. */
public final class StagingHandlers {
    /** A node applies the creation of thousands of tables for minutes. */
    private static final Duration EPOCH_TIMEOUT = Duration.ofHours(1);

    private final OwnedRanges ownedRanges = new OwnedRanges();

    private StagingHandlers() {}

    public static void register(MethodTable methods) {
        StagingHandlers handlers = new StagingHandlers();
        methods.register(StagingMethods.GET_TARGET, handlers::describeTarget);
        methods.register(StagingMethods.BUILD_SSTABLE, SstableBuilder::buildSstable);
        methods.register(StagingMethods.IMPORT_SSTABLES, handlers::importSstables);
    }

    private StagingTarget describeTarget(StagingTargetRequest request) throws IOException {
        StagingTarget.Builder target = StagingTarget.newBuilder();
        for (String location : DatabaseDescriptor.getNonLocalSystemKeyspacesDataFileLocations()) {
            target.addDataDirectories(Path.of(location).toRealPath().toString());
        }
        for (ReplicationOptions replication : request.getReplicationsList()) {

            target.addOwnedRangesBuilder()
                    .addAllRanges(ownedRanges.getRanges(
                            ClusterMetadata.current(), ReplicationParams.fromMap(replication.getOptionsMap())));
        }
        return target.build();
    }

    private ImportSstablesResponse importSstables(ImportSstablesRequest request) throws IOException {
        requireRunningNode();
        ClusterMetadata metadata = LogCatchUp.awaitEpoch(request.getEpoch(), EPOCH_TIMEOUT);
        TableId tableId = TableId.fromUUID(UUIDGen.getUUID(request.getTableId().asReadOnlyByteBuffer()));
        ColumnFamilyStore table = ColumnFamilyStore.getIfExists(tableId);
        if (table == null) {
            throw new PluginException(
                    CallStatus.Code.FAILED_PRECONDITION, "The target table " + tableId + " has been dropped");
        }
        ReplicationParams replication = metadata.schema.getKeyspaceMetadata(table.getKeyspaceName()).params.replication;
        if (!ownedRanges.getRanges(metadata, replication).equals(request.getRangesList())) {
            throw new PluginException(
                    CallStatus.Code.FAILED_PRECONDITION,
                    "This node's token ranges have changed since the restore started, through a change of topology or replication");
        }
        return new SstableImport(table).importSstables(request.getSstablesList());
    }

    /** A node that drains accepts no SSTable, and the import is repeated after its restart. */
    private static void requireRunningNode() {
        StorageService node = StorageService.instance;
        if (node.isDraining() || node.isDrained()) {
            throw new PluginException(CallStatus.Code.UNAVAILABLE, "Cassandra is stopping");
        }
    }
}
