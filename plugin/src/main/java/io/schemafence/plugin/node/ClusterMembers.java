package io.schemafence.plugin.node;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.PluginException;
import java.net.InetAddress;
import java.util.List;
import java.util.stream.Stream;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.membership.NodeId;
import org.apache.cassandra.tcm.membership.NodeState;
import org.apache.cassandra.utils.FBUtilities;

/** Describes the nodes of a cluster metadata. */
public final class ClusterMembers {
    private ClusterMembers() {}

    public static List<ClusterMember> listMembers(ClusterMetadata metadata) {
        return streamMemberIds(metadata)
                .map(id -> describeMember(metadata, id).build())
                .toList();
    }

    public static List<ClusterMember> listMembersWithTokens(ClusterMetadata metadata) {
        return streamMemberIds(metadata)
                .map(id -> describeMember(metadata, id)
                        .addAllTokens(metadata.tokenMap.tokens(id).stream()
                                .map(Token::getLongValue)
                                .sorted()
                                .toList())
                        .build())
                .toList();
    }

    /** Counts the nodes that are up and accept clients. */
    public static int countLiveMembers(ClusterMetadata metadata) {
        return (int) streamMemberIds(metadata)
                .filter(id -> !NodeState.isPreJoin(metadata.directory.peerState(id))
                        && isAlive(metadata.directory.endpoint(id)))
                .count();
    }

    public static ByteString getHostId(ClusterMetadata metadata, NodeId id) {
        return new HostId(metadata.directory.hostId(id)).toBytes();
    }

    public static ClusterMember.Builder describeMember(ClusterMetadata metadata, NodeId id) {
        InetAddressAndPort endpoint = metadata.directory.endpoint(id);
        if (endpoint == null) {
            throw new PluginException(CallStatus.Code.UNAVAILABLE, "The node has left the cluster");
        }
        InetAddress listenAddress =
                metadata.directory.getNodeAddresses(id).localAddress.getAddress();
        var location = metadata.directory.location(id);
        return ClusterMember.newBuilder()
                .setHostId(getHostId(metadata, id))
                .setAddress(endpoint.getAddress().getHostAddress())
                .setListenAddress(listenAddress.equals(endpoint.getAddress()) ? "" : listenAddress.getHostAddress())
                .setStoragePort(endpoint.getPort())
                .setDatacenter(location.datacenter)
                .setRack(location.rack)
                .setState(metadata.directory.peerState(id).name())
                .setAlive(isAlive(endpoint))
                .setCmsMember(metadata.isCMSMember(endpoint));
    }

    /** Unlike the failure detector, logs no error for a node that gossip has not seen yet. */
    public static boolean isAlive(InetAddressAndPort endpoint) {
        return endpoint.equals(FBUtilities.getBroadcastAddressAndPort()) || Gossiper.instance.isAlive(endpoint);
    }

    /** Returns the nodes that have not left. */
    public static Stream<NodeId> streamMemberIds(ClusterMetadata metadata) {
        return metadata.directory.peerIds().stream().filter(id -> metadata.directory.peerState(id) != NodeState.LEFT);
    }
}
