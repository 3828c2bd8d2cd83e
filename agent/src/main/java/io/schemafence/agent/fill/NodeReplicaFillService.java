package io.schemafence.agent.fill;

import com.google.protobuf.Empty;
import io.grpc.stub.StreamObserver;
import io.schemafence.agent.backup.CallErrors;
import io.schemafence.protocol.fill.DescribeRingRequest;
import io.schemafence.protocol.fill.DrainClientRequestsRequest;
import io.schemafence.protocol.fill.DrainClientRequestsResponse;
import io.schemafence.protocol.fill.FillMethods;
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
import io.schemafence.protocol.plugin.PluginClient;
import java.time.Duration;
import java.util.function.Supplier;

/** Passes the calls of replica_fill.proto to the plugin. */
public final class NodeReplicaFillService extends NodeReplicaFillGrpc.NodeReplicaFillImplBase {
    private static final Duration PLUGIN_TIMEOUT = Duration.ofMinutes(1);

    private final PluginClient plugin;
    private final Supplier<UnfinishedRestores> agentFields;

    public NodeReplicaFillService(PluginClient plugin, Supplier<UnfinishedRestores> agentFields) {
        this.plugin = plugin;
        this.agentFields = agentFields;
    }

    @Override
    public void describeRing(DescribeRingRequest request, StreamObserver<RingDescription> observer) {
        CallErrors.forwardCall(plugin, FillMethods.DESCRIBE_RING, request, PLUGIN_TIMEOUT, observer);
    }

    @Override
    public void storeFillRecord(FillRecord request, StreamObserver<Empty> observer) {
        CallErrors.forwardCall(plugin, FillMethods.STORE_FILL_RECORD, request, PLUGIN_TIMEOUT, observer);
    }

    @Override
    public void readFillRecord(FillRecordKey request, StreamObserver<FillRecord> observer) {
        CallErrors.forwardCall(plugin, FillMethods.READ_FILL_RECORD, request, PLUGIN_TIMEOUT, observer);
    }

    @Override
    public void deleteFillRecord(FillRecordKey request, StreamObserver<Empty> observer) {
        CallErrors.forwardCall(plugin, FillMethods.DELETE_FILL_RECORD, request, PLUGIN_TIMEOUT, observer);
    }

    @Override
    public void listUnfinishedRestores(Empty request, StreamObserver<UnfinishedRestores> observer) {
        CallErrors.answerCall(
                observer,
                () -> plugin.call(FillMethods.LIST_UNFINISHED_RESTORES, request, PLUGIN_TIMEOUT).toBuilder()
                        .mergeFrom(agentFields.get())
                        .build());
    }

    @Override
    public void streamRanges(StreamRangesRequest request, StreamObserver<StreamRangesResponse> observer) {
        CallErrors.forwardCall(plugin, FillMethods.STREAM_RANGES, request, PLUGIN_TIMEOUT, observer);
    }

    @Override
    public void drainClientRequests(
            DrainClientRequestsRequest request, StreamObserver<DrainClientRequestsResponse> observer) {
        CallErrors.forwardCall(plugin, FillMethods.DRAIN_CLIENT_REQUESTS, request, PLUGIN_TIMEOUT, observer);
    }

    @Override
    public void stopViewBuilds(StopViewBuildsRequest request, StreamObserver<Empty> observer) {
        CallErrors.forwardCall(plugin, FillMethods.STOP_VIEW_BUILDS, request, PLUGIN_TIMEOUT, observer);
    }

    @Override
    public void writeViewRows(WriteViewRowsRequest request, StreamObserver<WriteViewRowsResponse> observer) {
        CallErrors.forwardCall(plugin, FillMethods.WRITE_VIEW_ROWS, request, PLUGIN_TIMEOUT, observer);
    }
}
