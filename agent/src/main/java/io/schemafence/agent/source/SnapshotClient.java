package io.schemafence.agent.source;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.StandaloneTable;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.log.CutRequest;
import io.schemafence.protocol.log.FallbackTables;
import io.schemafence.protocol.plugin.BackupProtocol;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.FreeSpace;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.NodeStateRequest;
import io.schemafence.protocol.plugin.PinnedDefinitionsRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.protocol.plugin.RawSchema;
import io.schemafence.protocol.plugin.SnapshotAttemptRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, renews and ends snapshots in the node. */
public final class SnapshotClient {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotClient.class);

    /** If the agent dies or is paused, the node releases the pins after this long. */
    public static final Duration LEASE = Duration.ofSeconds(60);

    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofHours(1);

    private final PluginClient plugin;
    private final OptionalLong minFreeBytes;

    public SnapshotClient(PluginClient plugin, OptionalLong minFreeBytes) {
        this.plugin = plugin;
        this.minFreeBytes = minFreeBytes;
    }

    /** Returns the node's state, or fails with {@code FAILED_PRECONDITION} if it is not the node {@code hostId}. */
    @CanIgnoreReturnValue
    public NodeState requireNode(HostId hostId) {
        NodeState node = plugin.call(PluginMethods.GET_NODE_STATE, NodeStateRequest.getDefaultInstance());
        if (!node.getHostId().equals(hostId.toBytes())) {
            throw Status.FAILED_PRECONDITION
                    .withDescription("the node at " + node.getAddress() + " has host ID "
                            + HostId.fromBytes(node.getHostId()) + ", expected " + hostId)
                    .asRuntimeException();
        }
        return node;
    }

    /** Completes {@code request} with the lease and the minimum of free space. */
    public NodeSnapshot createSnapshot(HostId hostId, CreateSnapshotRequest.Builder request) throws IOException {
        NodeState node = requireNode(hostId);
        BackupProtocol.findMismatch("plugin", node.getPluginBackupProtocolVersion(), "agent")
                .ifPresent(mismatch -> {
                    throw new AgentException(AgentException.Kind.REFUSED, mismatch);
                });
        PinnedSnapshot pinned = plugin.call(
                PluginMethods.CREATE_SNAPSHOT,
                request.setLeaseMillis(LEASE.toMillis())
                        .setMinimumFreeBytes(
                                minFreeBytes.isPresent() ? minFreeBytes.getAsLong() : computeDefaultFloor(node))
                        .build(),
                SNAPSHOT_TIMEOUT);
        return new NodeSnapshot(pinned, node);
    }

    /** Returns empty if the node does not answer. */
    public Optional<FallbackTables> listFallbackTables(CutRequest request) {
        try {
            return Optional.of(plugin.call(PluginMethods.LIST_FALLBACK_TABLES, request));
        } catch (PluginException e) {
            if (isUnreachable(e)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    public static boolean isUnreachable(PluginException failure) {
        return failure.getCode() == CallStatus.Code.UNAVAILABLE
                || failure.getCode() == CallStatus.Code.DEADLINE_EXCEEDED;
    }

    public SnapshotSource openSnapshot(AttemptId attemptId, PinnedSnapshot pinned) {
        return new PluginSnapshot(plugin, attemptId, pinned);
    }

    public void renewSnapshot(AttemptId attemptId) {
        plugin.call(PluginMethods.RENEW_SNAPSHOT, createRequest(attemptId));
    }

    /** A failure is only logged, because the snapshot ends with its lease. */
    public void endSnapshot(AttemptId attemptId) {
        try {
            plugin.call(PluginMethods.END_SNAPSHOT, createRequest(attemptId));
        } catch (PluginException e) {
            LOG.debug("The snapshot {} is left to its lease", attemptId, e);
        }
    }

    public RawSchema dumpRawSchema(AttemptId attemptId) {
        return plugin.call(PluginMethods.DUMP_RAW_SCHEMA, createRequest(attemptId));
    }

    /** Returns the definitions that the tables had when they were pinned. */
    public List<StandaloneTable> getDefinitions(AttemptId attemptId, List<ByteString> tableIds) {
        PinnedDefinitionsRequest request = PinnedDefinitionsRequest.newBuilder()
                .setAttemptId(attemptId.value())
                .addAllTableIds(tableIds)
                .build();
        return plugin.call(PluginMethods.GET_DEFINITIONS, request).getTablesList();
    }

    private static SnapshotAttemptRequest createRequest(AttemptId attemptId) {
        return SnapshotAttemptRequest.newBuilder()
                .setAttemptId(attemptId.value())
                .build();
    }

    private static long computeDefaultFloor(NodeState node) throws IOException {
        long floorBytes = FreeSpace.MAX_DEFAULT_MINIMUM_BYTES;
        for (String directory : node.getDataDirectoriesList()) {
            long volumeBytes = Path.of(directory).toFile().getTotalSpace();
            if (volumeBytes == 0) {
                throw new IOException("the agent cannot access the node's data directory " + directory);
            }
            floorBytes = Math.min(floorBytes, FreeSpace.computeDefaultMinimumBytes(volumeBytes));
        }
        return floorBytes;
    }
}
