package io.schemafence.protocol.plugin;

import com.google.protobuf.Empty;
import io.schemafence.protocol.schema.ApplySchemaChangesRequest;
import io.schemafence.protocol.schema.ApplySchemaChangesResponse;
import io.schemafence.protocol.schema.BulkEntry;
import io.schemafence.protocol.schema.DescribeSchemaRequest;
import io.schemafence.protocol.schema.GrantGuard;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.protocol.schema.InspectTablesRequest;
import io.schemafence.protocol.schema.ReadGrantsRequest;
import io.schemafence.protocol.schema.ReserveTableCapacityRequest;
import io.schemafence.protocol.schema.SchemaDescription;
import io.schemafence.protocol.schema.TableInspection;

/** The plugin's side of the calls in schema_change.proto. */
public final class SchemaMethods {
    public static final PluginMethod<DescribeSchemaRequest, SchemaDescription> DESCRIBE_SCHEMA =
            new PluginMethod<>("DescribeSchema", DescribeSchemaRequest.parser(), SchemaDescription.parser());
    public static final PluginMethod<ApplySchemaChangesRequest, ApplySchemaChangesResponse> APPLY_SCHEMA_CHANGES =
            new PluginMethod<>(
                    "ApplySchemaChanges", ApplySchemaChangesRequest.parser(), ApplySchemaChangesResponse.parser());
    public static final PluginMethod<BulkEntry, Empty> APPEND_BULK_ENTRY =
            new PluginMethod<>("AppendBulkEntry", BulkEntry.parser(), Empty.parser());
    public static final PluginMethod<BulkEntry, Empty> AWAIT_BULK_ENTRY =
            new PluginMethod<>("AwaitBulkEntry", BulkEntry.parser(), Empty.parser());
    public static final PluginMethod<ReserveTableCapacityRequest, Empty> RESERVE_TABLE_CAPACITY =
            new PluginMethod<>("ReserveTableCapacity", ReserveTableCapacityRequest.parser(), Empty.parser());
    public static final PluginMethod<InspectTablesRequest, TableInspection> INSPECT_TABLES =
            new PluginMethod<>("InspectTables", InspectTablesRequest.parser(), TableInspection.parser());

    public static final PluginMethod<ReadGrantsRequest, Grants> READ_GRANTS =
            new PluginMethod<>("ReadGrants", ReadGrantsRequest.parser(), Grants.parser());
    public static final PluginMethod<Grants, Empty> WRITE_GRANTS =
            new PluginMethod<>("WriteGrants", Grants.parser(), Empty.parser());
    public static final PluginMethod<GrantGuard, Empty> REMOVE_GRANT_GUARD =
            new PluginMethod<>("RemoveGrantGuard", GrantGuard.parser(), Empty.parser());

    private SchemaMethods() {}
}
