package io.schemafence.manager.cluster;

import com.google.protobuf.Empty;
import io.schemafence.protocol.agent.AwaitRestoreRequest;
import io.schemafence.protocol.agent.CheckPeersRequest;
import io.schemafence.protocol.agent.CheckPeersResponse;
import io.schemafence.protocol.agent.DescribeSourceRequest;
import io.schemafence.protocol.agent.EndRestoreRequest;
import io.schemafence.protocol.agent.FreeSpace;
import io.schemafence.protocol.agent.FreeSpaceRequest;
import io.schemafence.protocol.agent.ImportTablesRequest;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.ReadSavedGrantsRequest;
import io.schemafence.protocol.agent.SizeRatios;
import io.schemafence.protocol.agent.SourceDescription;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.fill.DescribeRingRequest;
import io.schemafence.protocol.fill.DrainClientRequestsRequest;
import io.schemafence.protocol.fill.DrainClientRequestsResponse;
import io.schemafence.protocol.fill.FillRecord;
import io.schemafence.protocol.fill.FillRecordKey;
import io.schemafence.protocol.fill.RingDescription;
import io.schemafence.protocol.fill.StopViewBuildsRequest;
import io.schemafence.protocol.fill.StreamRangesRequest;
import io.schemafence.protocol.fill.StreamRangesResponse;
import io.schemafence.protocol.fill.UnfinishedRestores;
import io.schemafence.protocol.fill.WriteViewRowsRequest;
import io.schemafence.protocol.fill.WriteViewRowsResponse;
import io.schemafence.protocol.format.KeyStrings;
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
import java.util.concurrent.CompletableFuture;

/**
 * The calls that restore.proto, schema_change.proto and replica_fill.proto document, with the contract of {@link
 * AgentClient}.
 */
public interface RestoreAgentClient {
    CompletableFuture<SourceDescription> describeSource(String endpoint, DescribeSourceRequest request);

    CompletableFuture<SizeRatios> measureSizeRatios(String endpoint, StagingPlan request);

    CompletableFuture<FreeSpace> measureFreeSpace(String endpoint, FreeSpaceRequest request);

    CompletableFuture<CheckPeersResponse> checkPeers(String endpoint, CheckPeersRequest request);

    CompletableFuture<Grants> readSavedGrants(String endpoint, ReadSavedGrantsRequest request);

    CompletableFuture<KeyStrings> readKeyStrings(String endpoint, StagingPlan request);

    CompletableFuture<Empty> stageTables(String endpoint, StagingPlan request);

    CompletableFuture<Empty> importTables(String endpoint, ImportTablesRequest request);

    CompletableFuture<NodeRestoreProgress> awaitRestore(String endpoint, AwaitRestoreRequest request);

    CompletableFuture<Empty> endRestore(String endpoint, EndRestoreRequest request);

    CompletableFuture<SchemaDescription> describeSchema(String endpoint, DescribeSchemaRequest request);

    CompletableFuture<ApplySchemaChangesResponse> applySchemaChanges(
            String endpoint, ApplySchemaChangesRequest request);

    CompletableFuture<Empty> appendBulkEntry(String endpoint, BulkEntry entry);

    CompletableFuture<Empty> awaitBulkEntry(String endpoint, BulkEntry entry);

    CompletableFuture<Empty> reserveTableCapacity(String endpoint, ReserveTableCapacityRequest request);

    CompletableFuture<TableInspection> inspectTables(String endpoint, InspectTablesRequest request);

    CompletableFuture<Empty> stopViewBuilds(String endpoint, StopViewBuildsRequest request);

    CompletableFuture<WriteViewRowsResponse> writeViewRows(String endpoint, WriteViewRowsRequest request);

    CompletableFuture<Grants> readGrants(String endpoint, ReadGrantsRequest request);

    CompletableFuture<Empty> writeGrants(String endpoint, Grants request);

    CompletableFuture<Empty> removeGrantGuard(String endpoint, GrantGuard request);

    CompletableFuture<RingDescription> describeRing(String endpoint, DescribeRingRequest request);

    CompletableFuture<Empty> storeFillRecord(String endpoint, FillRecord request);

    CompletableFuture<FillRecord> readFillRecord(String endpoint, FillRecordKey request);

    CompletableFuture<Empty> deleteFillRecord(String endpoint, FillRecordKey request);

    CompletableFuture<UnfinishedRestores> listUnfinishedRestores(String endpoint);

    CompletableFuture<StreamRangesResponse> streamRanges(String endpoint, StreamRangesRequest request);

    CompletableFuture<DrainClientRequestsResponse> drainClientRequests(
            String endpoint, DrainClientRequestsRequest request);
}
