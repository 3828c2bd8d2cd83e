package io.schemafence.protocol.fill;

import com.google.protobuf.Empty;
import io.schemafence.protocol.plugin.PluginMethod;

/** The plugin's side of the calls in replica_fill.proto. */
public final class FillMethods {
    public static final PluginMethod<DescribeRingRequest, RingDescription> DESCRIBE_RING =
            new PluginMethod<>("DescribeRing", DescribeRingRequest.parser(), RingDescription.parser());
    public static final PluginMethod<FillRecord, Empty> STORE_FILL_RECORD =
            new PluginMethod<>("StoreFillRecord", FillRecord.parser(), Empty.parser());
    public static final PluginMethod<FillRecordKey, FillRecord> READ_FILL_RECORD =
            new PluginMethod<>("ReadFillRecord", FillRecordKey.parser(), FillRecord.parser());
    public static final PluginMethod<FillRecordKey, Empty> DELETE_FILL_RECORD =
            new PluginMethod<>("DeleteFillRecord", FillRecordKey.parser(), Empty.parser());
    public static final PluginMethod<Empty, UnfinishedRestores> LIST_UNFINISHED_RESTORES =
            new PluginMethod<>("ListUnfinishedRestores", Empty.parser(), UnfinishedRestores.parser());
    public static final PluginMethod<StreamRangesRequest, StreamRangesResponse> STREAM_RANGES =
            new PluginMethod<>("StreamRanges", StreamRangesRequest.parser(), StreamRangesResponse.parser());
    public static final PluginMethod<DrainClientRequestsRequest, DrainClientRequestsResponse> DRAIN_CLIENT_REQUESTS =
            new PluginMethod<>(
                    "DrainClientRequests", DrainClientRequestsRequest.parser(), DrainClientRequestsResponse.parser());

    public static final PluginMethod<WriteViewRowsRequest, WriteViewRowsResponse> WRITE_VIEW_ROWS =
            new PluginMethod<>("WriteViewRows", WriteViewRowsRequest.parser(), WriteViewRowsResponse.parser());

    public static final PluginMethod<StopViewBuildsRequest, Empty> STOP_VIEW_BUILDS =
            new PluginMethod<>("StopViewBuilds", StopViewBuildsRequest.parser(), Empty.parser());

    private FillMethods() {}
}
