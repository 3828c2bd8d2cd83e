package io.schemafence.agent.schema;

import com.google.protobuf.Empty;
import io.grpc.stub.StreamObserver;
import io.schemafence.agent.backup.CallErrors;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.SchemaMethods;
import io.schemafence.protocol.schema.ApplySchemaChangesRequest;
import io.schemafence.protocol.schema.ApplySchemaChangesResponse;
import io.schemafence.protocol.schema.BulkEntry;
import io.schemafence.protocol.schema.DescribeSchemaRequest;
import io.schemafence.protocol.schema.GrantGuard;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.protocol.schema.InspectTablesRequest;
import io.schemafence.protocol.schema.NodeSchemaChangesGrpc;
import io.schemafence.protocol.schema.ReadGrantsRequest;
import io.schemafence.protocol.schema.ReserveTableCapacityRequest;
import io.schemafence.protocol.schema.SchemaDescription;
import io.schemafence.protocol.schema.TableInspection;
import java.time.Duration;

/** Passes the calls of schema_change.proto to the plugin. */
public final class NodeSchemaService extends NodeSchemaChangesGrpc.NodeSchemaChangesImplBase {
    private static final Duration PLUGIN_TIMEOUT = Duration.ofMinutes(10);

    private final PluginClient plugin;

    public NodeSchemaService(PluginClient plugin) {
        this.plugin = plugin;
    }

    @Override
    public void describeSchema(DescribeSchemaRequest request, StreamObserver<SchemaDescription> observer) {
        CallErrors.forwardCall(plugin, SchemaMethods.DESCRIBE_SCHEMA, request, PLUGIN_TIMEOUT, observer);
    }

    @Override
    public void applySchemaChanges(
            ApplySchemaChangesRequest request, StreamObserver<ApplySchemaChangesResponse> observer) {
        CallErrors.forwardCall(plugin, SchemaMethods.APPLY_SCHEMA_CHANGES, request, PLUGIN_TIMEOUT, observer);
    }

    @Override
    public void appendBulkEntry(BulkEntry request, StreamObserver<Empty> observer) {
        CallErrors.forwardCall(plugin, SchemaMethods.APPEND_BULK_ENTRY, request, PLUGIN_TIMEOUT, observer);
    }

    @Override
    public void awaitBulkEntry(BulkEntry request, StreamObserver<Empty> observer) {
        CallErrors.forwardCall(plugin, SchemaMethods.AWAIT_BULK_ENTRY, request, PLUGIN_TIMEOUT, observer);
    }

    @Override
    public void reserveTableCapacity(ReserveTableCapacityRequest request, StreamObserver<Empty> observer) {
        CallErrors.forwardCall(plugin, SchemaMethods.RESERVE_TABLE_CAPACITY, request, PLUGIN_TIMEOUT, observer);
    }

    @Override
    public void inspectTables(InspectTablesRequest request, StreamObserver<TableInspection> observer) {
        CallErrors.forwardCall(plugin, SchemaMethods.INSPECT_TABLES, request, PLUGIN_TIMEOUT, observer);
    }

    @Override
    public void readGrants(ReadGrantsRequest request, StreamObserver<Grants> observer) {
        CallErrors.forwardCall(plugin, SchemaMethods.READ_GRANTS, request, PLUGIN_TIMEOUT, observer);
    }

    @Override
    public void writeGrants(Grants request, StreamObserver<Empty> observer) {
        CallErrors.forwardCall(plugin, SchemaMethods.WRITE_GRANTS, request, PLUGIN_TIMEOUT, observer);
    }

    @Override
    public void removeGrantGuard(GrantGuard request, StreamObserver<Empty> observer) {
        CallErrors.forwardCall(plugin, SchemaMethods.REMOVE_GRANT_GUARD, request, PLUGIN_TIMEOUT, observer);
    }
}
