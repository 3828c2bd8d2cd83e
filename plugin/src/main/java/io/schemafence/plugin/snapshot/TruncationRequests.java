package io.schemafence.plugin.snapshot;

import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.protocol.plugin.CoordinatedTruncations;
import java.lang.reflect.Field;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.RequestCallbacks;
import org.apache.cassandra.net.RequestCallbacks.CallbackInfo;
import org.apache.cassandra.service.TruncateResponseHandler;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.membership.NodeId;
import org.apache.cassandra.utils.FBUtilities;

/** Lists the TRUNCATE requests that this node has sent as a coordinator and for which it awaits an answer. */
final class TruncationRequests {
    private static final Field CALLBACKS = FBUtilities.getProtectedField(RequestCallbacks.class, "callbacks");
    private static final Field PEER = FBUtilities.getProtectedField(CallbackInfo.class, "peer");
    private static final Field CREATED_AT_NANOS = FBUtilities.getProtectedField(CallbackInfo.class, "createdAtNanos");

    private TruncationRequests() {}

    static CoordinatedTruncations.Builder readRequests(ClusterMetadata metadata) {
        CoordinatedTruncations.Builder truncations = CoordinatedTruncations.newBuilder()
                .setLiveNodeCount(ClusterMembers.countLiveMembers(metadata))
                .setTimeoutMillis(DatabaseDescriptor.getTruncateRpcTimeout(TimeUnit.MILLISECONDS));
        try {
            for (Object value : ((Map<?, ?>) CALLBACKS.get(MessagingService.instance().callbacks)).values()) {
                if (value instanceof CallbackInfo request && request.callback instanceof TruncateResponseHandler) {
                    NodeId peer = metadata.directory.peerId((InetAddressAndPort) PEER.get(request));
                    if (peer != null) {
                        truncations
                                .addRequestsBuilder()
                                .setStatementId(CREATED_AT_NANOS.getLong(request))
                                .setTargetHostId(ClusterMembers.getHostId(metadata, peer));
                    }
                }
            }
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
        return truncations;
    }
}
