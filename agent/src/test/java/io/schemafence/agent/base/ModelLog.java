package io.schemafence.agent.base;

import com.google.common.base.Joiner;
import io.schemafence.agent.log.RunObjects;
import io.schemafence.agent.log.StoredLog;
import io.schemafence.agent.reuse.KeySeries;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.log.LogPosition;
import io.schemafence.protocol.log.LogStatus;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A log whose record at each position is one row, named after that position. Each run is a pack and a segment in the store. */
final class ModelLog implements StoredLog {

    private final NavigableMap<Long, TableId> records = new TreeMap<>();
    private final NavigableMap<Long, TableId> skippedRecords = new TreeMap<>();
    private final List<StoredRun> runs = new ArrayList<>();
    private final Map<String, KeySeries> keySeries = new HashMap<>();
    private ConfigureLogRequest configuration = ConfigureLogRequest.getDefaultInstance();
    private int logNumber;
    private long end;
    private long storedEnd;

    ObjectStore store;
    long bytesPerRecord = 1;
    boolean refused;

    ModelLog(ObjectStore store) {
        this.store = store;
    }

    synchronized LogCut getEnd() {
        return LogCut.newBuilder().setLogId("log-" + logNumber).setPosition(end).build();
    }

    synchronized long appendRecord(TableId tableId) {
        records.put(++end, tableId);
        return end;
    }

    synchronized void skipLastRecord() {
        skippedRecords.put(end, records.remove(end));
    }

    synchronized void startNewLog() {
        logNumber++;
        runs.clear();
        storedEnd = end;
    }

    synchronized void storeRun() {
        if (storedEnd == end) {
            return;
        }
        byte[] pack = Joiner.on('\n')
                .withKeyValueSeparator(' ')
                .join(records.tailMap(storedEnd, false))
                .concat("\n")
                .getBytes(StandardCharsets.UTF_8);
        String packKey = createKey("pack");
        String segmentKey = createKey("segment");
        byte[] segment = packKey.getBytes(StandardCharsets.UTF_8);
        store.put(packKey, pack);
        MetadataCopies.putWithCopy(store, segmentKey, segment);
        runs.add(new StoredRun(
                LogRun.newBuilder()
                        .setStart(storedEnd)
                        .setEnd(end)
                        .setIndex(BlobReference.newBuilder().setKey(segmentKey).setLength(segment.length))
                        .build(),
                RunObjects.encodeLengths(Map.of(packKey, (long) pack.length, segmentKey, (long) segment.length))));
        storedEnd = end;
    }

    /** Reads the positions of one table's records from the store. */
    static List<Long> readRun(ObjectStore store, LogRun run, TableId tableId) {
        String packKey = new String(store.get(run.getIndex().getKey()), StandardCharsets.UTF_8);
        return new String(store.get(packKey), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> line.endsWith(" " + tableId))
                .map(line -> Long.parseLong(line.substring(0, line.indexOf(' '))))
                .toList();
    }

    @Override
    public synchronized void configureLog(ConfigureLogRequest request) {
        configuration = request;
    }

    @Override
    public synchronized Optional<RunLease> leaseRuns() {
        return Optional.of(new Lease());
    }

    @Override
    public synchronized void dropRunsBefore(String logId, LogPosition position) {
        runs.removeIf(run -> logId.equals(getEnd().getLogId()) && run.run().getEnd() <= position.value());
    }

    @Override
    public synchronized Map<TableId, Long> getTableUsage(Map<TableId, LogPosition> positions) {
        return records.entrySet().stream()
                .filter(record -> record.getKey()
                        > positions
                                .getOrDefault(record.getValue(), new LogPosition(end))
                                .value())
                .collect(Collectors.toMap(Map.Entry::getValue, record -> bytesPerRecord, Long::sum));
    }

    @Override
    public Set<String> listWritingSessions() {
        return Set.of();
    }

    @Override
    public boolean isBehind() {
        return false;
    }

    @Override
    public LogStatus getStatus() {
        return LogStatus.newBuilder().setLogId(getEnd().getLogId()).build();
    }

    private String createKey(String kind) {
        SessionId sessionId = new SessionId(configuration.getSessionId());
        return keySeries
                .computeIfAbsent(sessionId + kind, unused -> KeySeries.forRuns(ModelNode.HOST_ID, sessionId, kind))
                .createKey();
    }

    private final class Lease implements RunLease {
        private final String logId = getEnd().getLogId();
        private final List<StoredRun> initialRuns = List.copyOf(runs);
        private final long initialEnd = storedEnd;

        @Override
        public String getLogId() {
            return logId;
        }

        @Override
        public LogPosition getStart() {
            return new LogPosition(
                    initialRuns.isEmpty()
                            ? initialEnd
                            : initialRuns.get(0).run().getStart());
        }

        @Override
        public List<StoredRun> listRuns() {
            return initialRuns;
        }

        @Override
        public List<StoredRun> awaitRuns(LogCut cut) throws IOException {
            synchronized (ModelLog.this) {
                if (!cut.getLogId().equals(getEnd().getLogId())) {
                    throw new IOException("the log has ended");
                }
                storeRun();
                return Stream.concat(
                                initialRuns.stream(),
                                runs.stream().filter(run -> run.run().getEnd() > initialEnd))
                        .toList();
            }
        }

        @Override
        public Map<TableId, LogPosition> listSkippedUpdates() {
            synchronized (ModelLog.this) {
                Map<TableId, LogPosition> updates = new HashMap<>();
                skippedRecords.forEach((position, tableId) -> updates.put(tableId, new LogPosition(position)));
                return updates;
            }
        }

        @Override
        public void close() {}
    }
}
