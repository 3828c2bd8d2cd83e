package io.schemafence.agent.log;

import io.schemafence.protocol.log.RetainedRun;
import java.util.stream.Stream;

/** How often a run's entries have been merged. A final run is not merged again. */
enum MergeLevel {
    UNMERGED(0, 32),
    MERGED(1, 16),
    FINAL(2, Integer.MAX_VALUE);

    private final int number;
    private final int sourceCount;

    MergeLevel(int number, int sourceCount) {
        this.number = number;
        this.sourceCount = sourceCount;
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

    /** Returns how many runs of this level one merge joins at most. */
    int getSourceCount() {
        return sourceCount;
    }

    MergeLevel getNext() {
        return this == UNMERGED ? MERGED : FINAL;
    }
}
