package io.schemafence.protocol.plugin;

import java.util.List;

/** Compares positions in the history of a node's disk. */
public final class DiskMarks {
    private DiskMarks() {}

    /** Returns whether a disk has passed {@code mark}, given the last mark of each of its runs. */
    public static boolean contains(List<DiskMark> history, DiskMark mark) {
        return history.stream()
                .anyMatch(last -> last.getRunId() == mark.getRunId() && last.getCounter() >= mark.getCounter());
    }
}
