package io.schemafence.manager.restore.data;

import io.grpc.Channel;
import io.schemafence.protocol.id.HostId;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A node that receives data.
 *
 * @param channels returns the current channel to the node's agent
 * @param onlySource if present, the node gets only this source node's files; otherwise it reconciles all replicas
 */
public record TargetNode(HostId hostId, String address, Supplier<Channel> channels, Optional<HostId> onlySource) {}
