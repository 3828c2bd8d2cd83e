package io.schemafence.acceptance.plugin;

import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.NodeStateRequest;
import io.schemafence.protocol.plugin.PinnedEntry;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PinnedSstable;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.protocol.plugin.SnapshotAttemptRequest;
import io.schemafence.protocol.plugin.SnapshotEntriesRequest;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Polling;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** Calls one node's plugin as an agent does. */
record PluginProbe(PluginClient client) {
    PluginProbe(CassandraNode node) {
        this(new PluginClient(node.getPluginSocket()));
    }

    static CreateSnapshotRequest.Builder describeSnapshot(String include) {
        return CreateSnapshotRequest.newBuilder()
                .setAttemptId(AttemptId.generate().value())
                .addIncludes(include)
                .setLeaseMillis(Polling.TIMEOUT.toMillis());
    }

    static List<Path> listFiles(PinnedEntry entry) {
        PinnedSstable sstable = entry.getSstable();
        return entry.hasMemtableImage()
                ? List.of(Path.of(entry.getMemtableImage().getPath()))
                : sstable.getComponentsList().stream()
                        .map(component -> Path.of(sstable.getDirectory(), sstable.getName() + "-" + component))
                        .toList();
    }

    static long sumBytes(List<PinnedEntry> entries) {
        return entries.stream()
                .mapToLong(entry -> entry.hasMemtableImage()
                        ? entry.getMemtableImage().getLength()
                        : listFiles(entry).stream()
                                .mapToLong(file -> file.toFile().length())
                                .sum())
                .sum();
    }

    NodeState awaitReady() {
        return await().atMost(Polling.TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> client.call(PluginMethods.GET_NODE_STATE, NodeStateRequest.getDefaultInstance()),
                        NodeState::getReady);
    }

    OpenSnapshot openSnapshot(String include) {
        return openSnapshot(describeSnapshot(include).build());
    }

    OpenSnapshot openSnapshot(CreateSnapshotRequest request) {
        return new OpenSnapshot(
                client, request.getAttemptId(), client.call(PluginMethods.CREATE_SNAPSHOT, request, Polling.TIMEOUT));
    }

    record OpenSnapshot(PluginClient client, String attemptId, PinnedSnapshot pinned) implements AutoCloseable {
        /** Leaves out system_auth, which every snapshot includes. */
        List<PinnedEntry> describeTable(UUID tableId) {
            return describeEntries().stream()
                    .filter(entry -> entry.getTableId().equals(new TableId(tableId).toBytes()))
                    .toList();
        }

        List<PinnedEntry> describeEntries() {
            return Lists.partition(pinned.getHandlesList(), PluginMethods.MAX_DESCRIBED_ENTRIES).stream()
                    .map(handles -> SnapshotEntriesRequest.newBuilder()
                            .setAttemptId(attemptId)
                            .addAllHandles(handles)
                            .build())
                    .flatMap(request -> client.call(PluginMethods.DESCRIBE_ENTRIES, request).getEntriesList().stream())
                    .toList();
        }

        @Override
        public void close() {
            client.call(
                    PluginMethods.END_SNAPSHOT,
                    SnapshotAttemptRequest.newBuilder().setAttemptId(attemptId).build());
        }
    }
}
