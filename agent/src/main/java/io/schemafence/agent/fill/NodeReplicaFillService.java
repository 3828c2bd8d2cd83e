package io.schemafence.agent.fill;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import io.grpc.stub.StreamObserver;
import io.schemafence.agent.backup.CallErrors;
import io.schemafence.protocol.fill.DescribeRingRequest;
import io.schemafence.protocol.fill.DrainClientRequestsRequest;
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
import io.schemafence.protocol.plugin.PluginMethod;
import java.time.Duration;

/** Passes the calls of replica_fill.proto to the plugin. */
public final class NodeReplicaFillService extends NodeReplicaFillGrpc.NodeReplicaFillImplBase {
    private static final Duration PLUGIN_TIMEOUT = Duration.ofMinutes(1);

    private final PluginClient plugin;

    public NodeReplicaFillService(PluginClient plugin) {
        this.plugin = plugin;
    }

    @Override
    public void describeRing(DescribeRingRequest request, StreamObserver<RingDescription> observer) {
        forwardCall(FillMethods.DESCRIBE_RING, request, observer);
    }

    @Override
    public void storeFillRecord(FillRecord request, StreamObserver<Empty> observer) {
        forwardCall(FillMethods.STORE_FILL_RECORD, request, observer);
    }

    @Override
    public void readFillRecord(FillRecordKey request, StreamObserver<FillRecord> observer) {
        forwardCall(FillMethods.READ_FILL_RECORD, request, observer);
    }

    @Override
    public void deleteFillRecord(FillRecordKey request, StreamObserver<Empty> observer) {
        forwardCall(FillMethods.DELETE_FILL_RECORD, request, observer);
    }

    @Override
    public void listUnfinishedRestores(Empty request, StreamObserver<UnfinishedRestores> observer) {
        forwardCall(FillMethods.LIST_UNFINISHED_RESTORES, request, observer);
    }

    @Override
    public void streamRanges(StreamRangesRequest request, StreamObserver<StreamRangesResponse> observer) {
        forwardCall(FillMethods.STREAM_RANGES, request, observer);
    }

    @Override
    public void drainClientRequests(DrainClientRequestsRequest request, StreamObserver<Empty> observer) {
        forwardCall(FillMethods.DRAIN_CLIENT_REQUESTS, request, observer);
    }

    @Override
    public void stopViewBuilds(StopViewBuildsRequest request, StreamObserver<Empty> observer) {
        forwardCall(FillMethods.STOP_VIEW_BUILDS, request, observer);
    }

    @Override
    public void writeViewRows(WriteViewRowsRequest request, StreamObserver<WriteViewRowsResponse> observer) {
        forwardCall(FillMethods.WRITE_VIEW_ROWS, request, observer);
    }

    private <Q extends MessageLite, R extends MessageLite> void forwardCall(
            PluginMethod<Q, R> method, Q request, StreamObserver<R> observer) {
        CallErrors.answerCall(observer, () -> plugin.call(method, request, PLUGIN_TIMEOUT));
    }
}
