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
import io.schemafence.protocol.agent.NodeRestoreGrpc;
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
import io.schemafence.protocol.fill.NodeReplicaFillGrpc;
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
import io.schemafence.protocol.schema.NodeSchemaChangesGrpc;
import io.schemafence.protocol.schema.ReadGrantsRequest;
import io.schemafence.protocol.schema.ReserveTableCapacityRequest;
import io.schemafence.protocol.schema.SchemaDescription;
import io.schemafence.protocol.schema.TableInspection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Makes the calls of restores over the connections of a {@link GrpcAgentClient}. */
public final class GrpcRestoreAgentClient implements RestoreAgentClient {
    private static final Duration SHORT_CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);
    /** For the calls whose duration grows with the number of tables. Their callers detect a dead node by other calls. */
    private static final Duration LONG_CALL_TIMEOUT = Duration.ofMinutes(10);

    private final GrpcAgentClient agents;

    public GrpcRestoreAgentClient(GrpcAgentClient agents) {
        this.agents = agents;
    }

    @Override
    public CompletableFuture<SourceDescription> describeSource(String endpoint, DescribeSourceRequest request) {
        return agents.callAgent(endpoint, NodeRestoreGrpc.getDescribeSourceMethod(), request, LONG_CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<SizeRatios> measureSizeRatios(String endpoint, StagingPlan request) {
        return agents.callAgent(endpoint, NodeRestoreGrpc.getMeasureSizeRatiosMethod(), request, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<FreeSpace> measureFreeSpace(String endpoint, FreeSpaceRequest request) {
        return agents.callAgent(endpoint, NodeRestoreGrpc.getMeasureFreeSpaceMethod(), request, LONG_CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<CheckPeersResponse> checkPeers(String endpoint, CheckPeersRequest request) {
        return agents.callAgent(endpoint, NodeRestoreGrpc.getCheckPeersMethod(), request, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<Grants> readSavedGrants(String endpoint, ReadSavedGrantsRequest request) {
        return agents.callAgent(endpoint, NodeRestoreGrpc.getReadSavedGrantsMethod(), request, LONG_CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<KeyStrings> readKeyStrings(String endpoint, StagingPlan request) {
        return agents.callAgent(endpoint, NodeRestoreGrpc.getReadKeyStringsMethod(), request, LONG_CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<Empty> stageTables(String endpoint, StagingPlan request) {
        return agents.callAgent(endpoint, NodeRestoreGrpc.getStageTablesMethod(), request, LONG_CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<Empty> importTables(String endpoint, ImportTablesRequest request) {
        return agents.callAgent(endpoint, NodeRestoreGrpc.getImportTablesMethod(), request, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<NodeRestoreProgress> awaitRestore(String endpoint, AwaitRestoreRequest request) {
        return agents.callAgent(endpoint, NodeRestoreGrpc.getAwaitRestoreMethod(), request, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<Empty> endRestore(String endpoint, EndRestoreRequest request) {
        return agents.callAgent(endpoint, NodeRestoreGrpc.getEndRestoreMethod(), request, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<SchemaDescription> describeSchema(String endpoint, DescribeSchemaRequest request) {
        return agents.callAgent(endpoint, NodeSchemaChangesGrpc.getDescribeSchemaMethod(), request, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<ApplySchemaChangesResponse> applySchemaChanges(
            String endpoint, ApplySchemaChangesRequest request) {
        return agents.callAgent(
                endpoint, NodeSchemaChangesGrpc.getApplySchemaChangesMethod(), request, LONG_CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<Empty> appendBulkEntry(String endpoint, BulkEntry entry) {
        return agents.callAgent(endpoint, NodeSchemaChangesGrpc.getAppendBulkEntryMethod(), entry, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<Empty> awaitBulkEntry(String endpoint, BulkEntry entry) {
        return agents.callAgent(endpoint, NodeSchemaChangesGrpc.getAwaitBulkEntryMethod(), entry, LONG_CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<Empty> reserveTableCapacity(String endpoint, ReserveTableCapacityRequest request) {
        return agents.callAgent(endpoint, NodeSchemaChangesGrpc.getReserveTableCapacityMethod(), request, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<TableInspection> inspectTables(String endpoint, InspectTablesRequest request) {
        return agents.callAgent(endpoint, NodeSchemaChangesGrpc.getInspectTablesMethod(), request, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<Empty> stopViewBuilds(String endpoint, StopViewBuildsRequest request) {
        return agents.callAgent(endpoint, NodeReplicaFillGrpc.getStopViewBuildsMethod(), request, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<WriteViewRowsResponse> writeViewRows(String endpoint, WriteViewRowsRequest request) {
        return agents.callAgent(endpoint, NodeReplicaFillGrpc.getWriteViewRowsMethod(), request, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<Grants> readGrants(String endpoint, ReadGrantsRequest request) {
        return agents.callAgent(endpoint, NodeSchemaChangesGrpc.getReadGrantsMethod(), request, LONG_CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<Empty> writeGrants(String endpoint, Grants request) {
        return agents.callAgent(endpoint, NodeSchemaChangesGrpc.getWriteGrantsMethod(), request, LONG_CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<Empty> removeGrantGuard(String endpoint, GrantGuard request) {
        return agents.callAgent(
                endpoint, NodeSchemaChangesGrpc.getRemoveGrantGuardMethod(), request, LONG_CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<RingDescription> describeRing(String endpoint, DescribeRingRequest request) {
        return agents.callAgent(endpoint, NodeReplicaFillGrpc.getDescribeRingMethod(), request, SHORT_CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<Empty> storeFillRecord(String endpoint, FillRecord request) {
        return agents.callAgent(endpoint, NodeReplicaFillGrpc.getStoreFillRecordMethod(), request, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<FillRecord> readFillRecord(String endpoint, FillRecordKey request) {
        return agents.callAgent(endpoint, NodeReplicaFillGrpc.getReadFillRecordMethod(), request, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<Empty> deleteFillRecord(String endpoint, FillRecordKey request) {
        return agents.callAgent(endpoint, NodeReplicaFillGrpc.getDeleteFillRecordMethod(), request, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<UnfinishedRestores> listUnfinishedRestores(String endpoint) {
        return agents.callAgent(
                endpoint,
                NodeReplicaFillGrpc.getListUnfinishedRestoresMethod(),
                Empty.getDefaultInstance(),
                SHORT_CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<StreamRangesResponse> streamRanges(String endpoint, StreamRangesRequest request) {
        return agents.callAgent(endpoint, NodeReplicaFillGrpc.getStreamRangesMethod(), request, CALL_TIMEOUT);
    }

    @Override
    public CompletableFuture<DrainClientRequestsResponse> drainClientRequests(
            String endpoint, DrainClientRequestsRequest request) {
        return agents.callAgent(endpoint, NodeReplicaFillGrpc.getDrainClientRequestsMethod(), request, CALL_TIMEOUT);
    }
}
