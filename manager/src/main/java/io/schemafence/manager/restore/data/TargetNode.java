package io.schemafence.manager.restore.data;

import io.grpc.Channel;
import io.schemafence.protocol.id.HostId;
import java.util.Optional;

/**
 * A node that receives data.
 *
 * @param onlySource if present, the node gets only this source node's files; otherwise it reconciles all replicas
 */
public record TargetNode(HostId hostId, String address, Channel channel, Optional<HostId> onlySource) {}
