package io.schemafence.agent.log;

import io.schemafence.protocol.log.RetainedRun;
import java.util.stream.Stream;

/** How often a run's records have been merged, and the rules for its next merge. See journal/log-runs.md. */
enum MergeLevel {
    UNMERGED(0, 32, 64 << 10),
    MERGED(1, 16, 16 << 10),
    FINAL(2, Integer.MAX_VALUE, 0);

    private final int number;
    private final int sourceCount;
    private final int minRetainedBytes;

    MergeLevel(int number, int sourceCount, int minRetainedBytes) {
        this.number = number;
        this.sourceCount = sourceCount;
        this.minRetainedBytes = minRetainedBytes;
    }

    static MergeLevel of(RetainedRun run) {
        return Stream.of(values())
                .filter(level -> level.number == run.getLevel())
                .findAny()
                .orElseThrow();
    }

    int getNumber() {
        return number;
    }

    /** Returns how many runs of this level one merge joins. */
    int getSourceCount() {
        return sourceCount;
    }

    MergeLevel getNext() {
        return this == UNMERGED ? MERGED : FINAL;
    }

    /** Returns whether the next merge copies a file of this uncompressed size. A larger one stays in its pack. */
    boolean isCopied(long fileSize) {
        return fileSize < minRetainedBytes;
    }
}
