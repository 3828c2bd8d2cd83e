package io.schemafence.plugin.fill;

import com.google.protobuf.Empty;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.fill.FillMethods;
import io.schemafence.protocol.fill.UnfinishedRestores;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.MethodTable;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Answers the {@link FillMethods}. */
public final class FillHandlers implements AutoCloseable {
    private final StreamJobs streams = new StreamJobs();
    private final ViewJobs views = new ViewJobs();
    private final ReplicaWriteBlock writeBlock = new ReplicaWriteBlock();
    private final StreamCompletionListener streamListener = StreamCompletionListener.start(writeBlock);
    private final DroppedTableHints hints = DroppedTableHints.install();
    private final FillRecords records;

    public FillHandlers(FillRecords records) {
        this.records = records;
        // The node or its plugin may have restarted during a safety backup.
        writeBlock.resumeBlocks();
    }

    public void register(MethodTable methods) {
        methods.register(FillMethods.DESCRIBE_RING, RingReader::describeRing);
        methods.register(FillMethods.STORE_FILL_RECORD, record -> {
            records.storeRecord(record);
            return Empty.getDefaultInstance();
        });
        methods.register(FillMethods.READ_FILL_RECORD, key -> records.getRecord(RestoreId.parse(key.getRestoreId())));
        methods.register(FillMethods.DELETE_FILL_RECORD, key -> {
            RestoreId id = RestoreId.parse(key.getRestoreId());
            records.deleteRecord(id);
            streams.forgetRestore(id);
            return Empty.getDefaultInstance();
        });
        methods.register(FillMethods.LIST_UNFINISHED_RESTORES, request -> listUnfinishedRestores());
        methods.register(FillMethods.STREAM_RANGES, streams::streamRanges);
        methods.register(FillMethods.STOP_VIEW_BUILDS, request -> {
            if (request.getResume()) {
                ViewWriter.findStores(request.getBaseTableIdsList()).forEach(ViewBuilds::resumeBuilds);
            } else {
                ViewWriter.findStores(request.getBaseTableIdsList()).forEach(ViewBuilds::stopBuilds);
                ViewBuilds.drainBatchlog();
            }
            return Empty.getDefaultInstance();
        });
        methods.register(FillMethods.WRITE_VIEW_ROWS, views::writeViewRows);
        methods.register(FillMethods.DRAIN_CLIENT_REQUESTS, request -> {
            ClientRequests.requireTriggers();
            // Slow reads would otherwise use up the lease of each drop.
            if (request.getDroppingTableIdsCount() == 0 || !writeBlock.hasDrained(request.getEpoch())) {
                ClientRequests.drainRequests(request.getEpoch());
            }
            return writeBlock.confirmBlock(request);
        });
    }

    @Override
    public void close() {
        streams.close();
        streamListener.close();
        hints.close();
        writeBlock.close();
        views.close();
    }

    private UnfinishedRestores listUnfinishedRestores() {
        UnfinishedRestores.Builder unfinished = UnfinishedRestores.newBuilder();
        records.listRecords().forEach(record -> unfinished.addRecords(record.getSummary()));
        for (KeyspaceMetadata keyspace : ClusterMetadata.current().schema.getKeyspaces()) {
            for (TableMetadata table : keyspace.tables) {
                for (String restoreId : ReplicaWriteBlock.listBlockingRestoreIds(table)) {
                    unfinished
                            .addBlockedTablesBuilder()
                            .setKeyspace(table.keyspace)
                            .setName(table.name)
                            .setTableId(SchemaConverter.convertId(table.id))
                            .setRestoreId(restoreId);
                }
            }
        }
        return unfinished.build();
    }
}
