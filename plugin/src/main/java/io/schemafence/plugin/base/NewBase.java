package io.schemafence.plugin.base;

import io.schemafence.protocol.format.TableBase;
import org.apache.cassandra.db.lifecycle.View;

/** A base that a snapshot is about to pin. Its generation counts exactly the additions that precede its view. */
public final class NewBase {
    private final AddedSstables additions;
    private final TableBase withoutAdditions;
    private final boolean isCounter;
    private volatile long additionCount;

    NewBase(AddedSstables additions, TableBase withoutAdditions, boolean isCounter) {
        this.additions = additions;
        this.withoutAdditions = withoutAdditions;
        this.isCounter = isCounter;
    }

    /** Must precede each attempt to pin the table's view. */
    public void countAdditions() {
        additionCount = additions.getCount();
    }

    /** Returns false if an addition was concurrent, so that the caller must pin again. Otherwise it must call {@link #endUpload}. */
    public boolean tryStartUpload(View view) {
        boolean isStarted = additions.tryStartUpload(additionCount, view);
        if (isStarted && isCounter && CounterTombstones.mayBeInSstables(view)) {
            // The SSTable's notification can arrive after a compaction has purged the tombstone.
            additions.skipAddition();
        }
        return isStarted;
    }

    public void endUpload() {
        additions.endUpload(additionCount);
    }

    /** Valid after {@link #tryStartUpload} has returned true. */
    public TableBase describeBase() {
        return withoutAdditions.toBuilder()
                .setGeneration(withoutAdditions.getGeneration() + additionCount)
                .build();
    }
}
