package io.schemafence.plugin.replica;

import io.schemafence.protocol.plugin.DiskHistoryFile;
import io.schemafence.protocol.plugin.DiskMark;
import io.schemafence.protocol.plugin.WitnessedNode;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;

/** The marks that this node's disk has passed, and those that it has seen its peers pass. Thread-safe. */
public final class DiskHistory {
    private static final int MAX_RUN_COUNT = 256;

    private final long runId = new SecureRandom().nextLong();
    private final Path file;
    private DiskHistoryFile content;
    private long counter;

    private DiskHistory(Path file, DiskHistoryFile content) {
        this.file = file;
        this.content = content;
    }

    /** A corrupt file counts as empty, so the node's peers then report a rollback. */
    public static DiskHistory open(Path directory) throws IOException {
        Path file = directory.resolve("disk-history");
        return new DiskHistory(
                file,
                LedgerFiles.readMessage(file, DiskHistoryFile.parser()).orElse(DiskHistoryFile.getDefaultInstance()));
    }

    long getRunId() {
        return runId;
    }

    /** Returns a new mark, which is durable. */
    public synchronized DiskMark advanceCounter() throws IOException {
        DiskMark mark =
                DiskMark.newBuilder().setRunId(runId).setCounter(++counter).build();
        DiskHistoryFile next = addMark(content, mark);
        LedgerFiles.writeMessage(file, next);
        content = next;
        return mark;
    }

    /** Returns the last mark of each recent run, oldest first. */
    public synchronized List<DiskMark> getMarks() {
        return content.getMarksList();
    }

    /** Like {@link #getMarks}, but always ends with this run, whose counter is 0 until it has a durable mark. */
    synchronized List<DiskMark> getMarksWithCurrentRun() {
        DiskMark current = getMarks().stream()
                .filter(mark -> mark.getRunId() == runId)
                .findFirst()
                .orElseGet(() -> DiskMark.newBuilder().setRunId(runId).build());
        return addMark(content, current).getMarksList();
    }

    /** Adds a mark whose loss has been recorded, so that it is not detected again. */
    synchronized void adoptMark(DiskMark mark) {
        content = addMark(content, mark);
    }

    synchronized Map<Integer, WitnessedNode> getPeers() {
        return content.getPeersMap();
    }

    /** They are stored with the next mark. */
    synchronized void setPeers(Map<Integer, WitnessedNode> peers) {
        content = content.toBuilder().clearPeers().putAllPeers(peers).build();
    }

    private static DiskHistoryFile addMark(DiskHistoryFile history, DiskMark mark) {
        List<DiskMark> otherRuns = history.getMarksList().stream()
                .filter(other -> other.getRunId() != mark.getRunId())
                .toList();
        return history.toBuilder()
                .clearMarks()
                .addAllMarks(otherRuns.subList(Math.max(0, otherRuns.size() + 1 - MAX_RUN_COUNT), otherRuns.size()))
                .addMarks(mark)
                .build();
    }
}
