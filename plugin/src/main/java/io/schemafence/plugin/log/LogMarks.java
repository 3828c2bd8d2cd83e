package io.schemafence.plugin.log;

import io.schemafence.protocol.format.LogMark;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.apache.cassandra.tcm.ClusterMetadata;

/** The marks that the agent has not stored yet, in ascending order. Thread-safe. */
final class LogMarks {
    /** About 3 MiB, or 14 hours of an idle node whose agent is down. */
    private static final int MAX_MARK_COUNT = 50_000;

    private final LogPositions positions;
    private final LogClock clock;
    private final Deque<LogMark> marks;

    LogMarks(LogPositions positions, LogClock clock, List<LogMark> initialMarks) {
        this.positions = positions;
        this.clock = clock;
        marks = new ArrayDeque<>(initialMarks);
    }

    synchronized void addMark() throws IOException {
        if (marks.size() >= MAX_MARK_COUNT) {
            throw new IOException("The limit of " + MAX_MARK_COUNT + " marks that are not stored yet was reached");
        }
        marks.add(LogMark.newBuilder()
                // The agent may have read up to the end already. No record has the position after it.
                .setPosition(positions.readEnd() + 1)
                .setMonotonicNanos(clock.readNanos())
                .setEpoch(ClusterMetadata.current().epoch.getEpoch())
                .build());
    }

    /** Returns the marks in (start, end]. No later mark falls into it, if the log had reached {@code end} before the call. */
    synchronized List<LogMark> listMarks(long start, long end) {
        return marks.stream()
                .dropWhile(mark -> mark.getPosition() <= start)
                .takeWhile(mark -> mark.getPosition() <= end)
                .toList();
    }

    synchronized void releaseMarks(long storedPosition) {
        while (!marks.isEmpty() && marks.getFirst().getPosition() <= storedPosition) {
            marks.removeFirst();
        }
    }
}
