package io.schemafence.plugin.ddl;

import com.google.protobuf.Empty;
import io.schemafence.plugin.metadata.LogCatchUp;
import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.plugin.MethodTable;
import io.schemafence.protocol.plugin.SchemaMethods;
import io.schemafence.protocol.schema.DescribeSchemaRequest;
import io.schemafence.protocol.schema.SchemaDescription;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.metrics.TCMMetrics;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.Retry;
import org.apache.cassandra.tcm.membership.NodeState;

/** Answers the {@link SchemaMethods}. */
public final class SchemaHandlers {
    private static final long CATCH_UP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final Duration BULK_ENTRY_TIMEOUT = Duration.ofMinutes(9);

    private SchemaHandlers() {}

    public static void register(MethodTable methods, SchemaConverter converter) {
        methods.register(SchemaMethods.DESCRIBE_SCHEMA, request -> describeSchema(request, converter));
        methods.register(SchemaMethods.APPLY_SCHEMA_CHANGES, new SchemaChanges()::applyChanges);
        methods.register(SchemaMethods.APPEND_BULK_ENTRY, entry -> {
            BulkEntryBroadcast.appendEntry(entry);
            return Empty.getDefaultInstance();
        });
        methods.register(SchemaMethods.AWAIT_BULK_ENTRY, entry -> {
            LogCatchUp.awaitEpoch(entry.getEpoch(), BULK_ENTRY_TIMEOUT);
            return Empty.getDefaultInstance();
        });
        methods.register(SchemaMethods.RESERVE_TABLE_CAPACITY, request -> {
            MeterCapacity.reserveForTables(request.getTableCount());
            return Empty.getDefaultInstance();
        });
        RestoredTables restoredTables = new RestoredTables();
        methods.register(
                SchemaMethods.INSPECT_TABLES,
                request -> TableInspector.inspectTables(request).toBuilder()
                        .putAllRestoredBackupIds(restoredTables.applyRequest(request))
                        .build());

        methods.register(SchemaMethods.READ_GRANTS, TableGrants::readGrants);
        methods.register(SchemaMethods.WRITE_GRANTS, grants -> {
            TableGrants.writeGrants(grants);
            return Empty.getDefaultInstance();
        });
        methods.register(SchemaMethods.REMOVE_GRANT_GUARD, guard -> {
            GrantGuards.removeGuard(guard);
            return Empty.getDefaultInstance();
        });
    }

    private static SchemaDescription describeSchema(DescribeSchemaRequest request, SchemaConverter converter) {
        if (!ClusterMetadata.current().isCMSMember()) {
            return describeFillMarks(request, ClusterMetadata.current()).build();
        }
        ClusterMetadata metadata = request.getCatchUp() ? fetchNewestMetadata() : ClusterMetadata.current();
        SchemaDescription.Builder description = describeFillMarks(request, metadata)
                .setCmsMember(true)
                .setUserTableCount(metadata.schema.getKeyspaces().stream()
                        .filter(keyspace -> !SchemaConstants.isSystemKeyspace(keyspace.name))
                        .mapToInt(keyspace -> keyspace.tables.size())
                        .sum())
                .setRangesMoving(!metadata.lockedRanges.locked.isEmpty())
                .setSchema(converter.convertSchema(metadata, Set.copyOf(request.getKeyspacesList())::contains));
        ClusterMembers.listMembersWithTokens(metadata).stream()
                .filter(member -> member.getState().equals(NodeState.JOINED.name()))
                .forEach(member -> description
                        .addRingBuilder()
                        .setHostId(member.getHostId())
                        .setAddress(member.getAddress())
                        .setDatacenter(member.getDatacenter())
                        .setRack(member.getRack())
                        .addAllTokens(member.getTokensList()));
        return description.build();
    }

    /** Cassandra's fetch also deserializes the entry that the node has applied last. */
    private static ClusterMetadata fetchNewestMetadata() {
        ClusterMetadataService service = ClusterMetadataService.instance();
        ClusterMetadata metadata = service.log().waitForHighestConsecutive();
        return StoredEntries.isNewest(metadata.epoch)
                ? metadata
                : service.processor()
                        .fetchLogAndWait(
                                null, Retry.untilElapsed(CATCH_UP_TIMEOUT_NANOS, TCMMetrics.instance.fetchLogRetries));
    }

    private static SchemaDescription.Builder describeFillMarks(
            DescribeSchemaRequest request, ClusterMetadata metadata) {
        SchemaDescription.Builder description = SchemaDescription.newBuilder();
        if (request.getOmitFillingRestoreIds()) {
            return description;
        }
        for (KeyspaceMetadata keyspace : metadata.schema.getKeyspaces()) {
            keyspace.tables.forEach(table -> SchemaConverter.findFillingRestoreId(table)
                    .ifPresent(id -> description.putFillingRestoreIds(keyspace.name + "." + table.name, id)));
        }
        return description;
    }
}
