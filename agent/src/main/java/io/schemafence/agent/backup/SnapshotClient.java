package io.schemafence.agent.backup;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.schemafence.agent.source.PluginSnapshot;
import io.schemafence.agent.source.SnapshotSource;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.format.StandaloneTable;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.NodeStateRequest;
import io.schemafence.protocol.plugin.PinnedDefinitionsRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.protocol.plugin.RawSchema;
import io.schemafence.protocol.plugin.SnapshotAttemptRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/** Creates, renews and ends snapshots in the node. */
final class SnapshotClient {
    /** If the agent dies or is paused, the node releases the pins after this long. */
    private static final Duration LEASE = Duration.ofSeconds(60);

    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofHours(1);
    private static final double DEFAULT_FREE_FRACTION = 0.02;
    private static final long MAX_DEFAULT_FREE_BYTES = 20L << 30;

    private final PluginClient plugin;
    private final OptionalLong minFreeBytes;

    SnapshotClient(PluginClient plugin, OptionalLong minFreeBytes) {
        this.plugin = plugin;
        this.minFreeBytes = minFreeBytes;
    }

    NodeSnapshot createSnapshot(StartAttemptRequest request) throws IOException {
        NodeState node = plugin.call(PluginMethods.GET_NODE_STATE, NodeStateRequest.getDefaultInstance());
        if (!node.getHostId().equals(request.getHostId())) {
            throw Status.FAILED_PRECONDITION
                    .withDescription(
                            "the node at " + node.getAddress() + " has host ID " + HostId.fromBytes(node.getHostId())
                                    + ", expected " + HostId.fromBytes(request.getHostId()))
                    .asRuntimeException();
        }
        PinnedSnapshot pinned = plugin.call(
                PluginMethods.CREATE_SNAPSHOT,
                CreateSnapshotRequest.newBuilder()
                        .setAttemptId(request.getAttemptId())
                        .addAllIncludes(request.getIncludesList())
                        .addAllExcludes(request.getExcludesList())
                        .setLeaseMillis(LEASE.toMillis())
                        .setMinimumFreeBytes(
                                minFreeBytes.isPresent() ? minFreeBytes.getAsLong() : computeDefaultFloor(node))
                        .build(),
                SNAPSHOT_TIMEOUT);
        return new NodeSnapshot(pinned, node.getCassandraVersion());
    }

    SnapshotSource openSnapshot(AttemptId attemptId, PinnedSnapshot pinned) {
        return new PluginSnapshot(plugin, attemptId, pinned);
    }

    void renewSnapshot(AttemptId attemptId) {
        plugin.call(PluginMethods.RENEW_SNAPSHOT, createRequest(attemptId));
    }

    void endSnapshot(AttemptId attemptId) {
        plugin.call(PluginMethods.END_SNAPSHOT, createRequest(attemptId));
    }

    RawSchema dumpRawSchema(AttemptId attemptId) {
        return plugin.call(PluginMethods.DUMP_RAW_SCHEMA, createRequest(attemptId));
    }

    /** Returns the definitions that the tables had when they were pinned. */
    List<StandaloneTable> getDefinitions(AttemptId attemptId, List<ByteString> tableIds) {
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
        long floorBytes = MAX_DEFAULT_FREE_BYTES;
        for (String directory : node.getDataDirectoriesList()) {
            long volumeBytes = Path.of(directory).toFile().getTotalSpace();
            if (volumeBytes == 0) {
                throw new IOException("the agent cannot access the node's data directory " + directory);
            }
            floorBytes = Math.min(floorBytes, (long) (DEFAULT_FREE_FRACTION * (double) volumeBytes));
        }
        return floorBytes;
    }
}
