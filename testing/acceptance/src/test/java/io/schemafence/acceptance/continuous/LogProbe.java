package io.schemafence.acceptance.continuous;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.Empty;
import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.log.CutRequest;
import io.schemafence.protocol.log.LogRecords.LogRecord;
import io.schemafence.protocol.log.LogSelection;
import io.schemafence.protocol.log.ReadLogRequest;
import io.schemafence.protocol.log.ReadLogResponse;
import io.schemafence.protocol.log.RecordFrames;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.NodeStateRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.protocol.plugin.SnapshotAttemptRequest;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Polling;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** Reads one node's log as an agent does, and collects what the current log has returned. Not thread-safe. */
final class LogProbe {
    private final PluginClient client;
    private final Path linkDirectory;
    private final ReadLogRequest.Builder request = ReadLogRequest.newBuilder()
            .addSelections(LogSelection.newBuilder().addExcludes("*.excluded*"))
            .setMinimumFreeBytes(0);
    private final Map<UUID, List<LogRecord>> records = new HashMap<>();
    private final List<LogMark> marks = new ArrayList<>();

    /** Starts a new log of all tables but those whose names start with {@code excluded}. */
    LogProbe(CassandraNode node) {
        client = new PluginClient(node.getPluginSocket());
        linkDirectory = node.getStorageDirectory().resolve("commitlog/schemafence-links");
        awaitPlugin();
        readOnce();
    }

    void awaitPlugin() {
        await().atMost(Polling.TIMEOUT)
                .ignoreExceptions()
                .until(() -> client.call(PluginMethods.GET_NODE_STATE, NodeStateRequest.getDefaultInstance())
                        .getReady());
    }

    /** Returns the partition key of an update, which must be a text of less than 128 bytes. */
    static String getKey(LogRecord record) {
        return record.update().substring(1, 1 + record.update().byteAt(0)).toStringUtf8();
    }

    /** Returns the next request, for modification. */
    ReadLogRequest.Builder getRequest() {
        return request;
    }

    Map<UUID, List<LogRecord>> getRecords() {
        return records;
    }

    List<String> listKeys(UUID tableId) {
        return records.getOrDefault(tableId, List.of()).stream()
                .map(LogProbe::getKey)
                .toList();
    }

    List<LogMark> getMarks() {
        return marks;
    }

    /** Returns the oldest first. */
    List<Path> listLinks() {
        return Stream.ofNullable(linkDirectory.toFile().listFiles())
                .flatMap(Stream::of)
                .map(File::toPath)
                .sorted()
                .toList();
    }

    ReadLogResponse readOnce() {
        ReadLogResponse response = client.call(PluginMethods.READ_LOG, request.build());
        if (response.getLogId().equals(request.getLogId())) {
            assertThat(response.getStart()).isEqualTo(request.getAfter());
        } else {
            request.setLogId(response.getLogId()).setStoredPosition(response.getStart());
            records.clear();
            marks.clear();
        }
        request.setAfter(response.getEnd());
        response.getMarksList().forEach(mark -> assertInRange(mark.getPosition(), response));
        marks.addAll(response.getMarksList());
        RecordFrames frames = new RecordFrames(response.getRecords());
        while (frames.advanceFrame()) {
            assertInRange(frames.getPosition(), response);
            records.computeIfAbsent(frames.getTableId().value(), id -> new ArrayList<>())
                    .add(frames.readRecord());
        }
        return response;
    }

    private static void assertInRange(long position, ReadLogResponse response) {
        assertThat(position).isBetween(response.getStart() + 1, response.getEnd());
    }

    /** Requires that the log continues. It does not wait for a sync. */
    void readToEnd() {
        String logId = request.getLogId();
        ReadLogResponse response;
        do {
            response = readOnce();
            assertThat(response.getLogId()).as(response.getGapCause()).isEqualTo(logId);
        } while (response.getHasMore());
    }

    /** Requires that the next call starts a new log, and returns the cause. */
    String readGapCause() {
        String logId = request.getLogId();
        ReadLogResponse response = readOnce();
        assertThat(response.getLogId()).isNotEmpty().isNotEqualTo(logId);
        return response.getGapCause();
    }

    /** Reports everything that has been read as stored. */
    void confirmStored() {
        request.setStoredPosition(request.getAfter());
        readToEnd();
    }

    /** Returns the position of a cut. */
    long cutLog() {
        String attemptId = AttemptId.generate().value();
        PinnedSnapshot snapshot = client.call(
                PluginMethods.CREATE_SNAPSHOT,
                CreateSnapshotRequest.newBuilder()
                        .setAttemptId(attemptId)
                        .addIncludes("absent.*")
                        .setLeaseMillis(Polling.TIMEOUT.toMillis())
                        .setCut(CutRequest.newBuilder().setLogId(request.getLogId()))
                        .build(),
                Polling.TIMEOUT);
        client.call(
                PluginMethods.END_SNAPSHOT,
                SnapshotAttemptRequest.newBuilder().setAttemptId(attemptId).build());
        assertThat(snapshot.getCutResult().getCut().getLogId()).isEqualTo(request.getLogId());
        return snapshot.getCutResult().getCut().getPosition();
    }

    void stopLog() {
        client.call(PluginMethods.STOP_LOG, Empty.getDefaultInstance());
    }
}
