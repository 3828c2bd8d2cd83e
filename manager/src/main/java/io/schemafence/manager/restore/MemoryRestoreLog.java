package io.schemafence.manager.restore;

import com.google.protobuf.ByteString;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.RecordHeader;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.catalog.RestoreEvents;
import io.schemafence.repository.catalog.RestoreProgress;
import java.time.Clock;
import org.jspecify.annotations.Nullable;

/** Records a read-only restore, which only this manager process knows of. */
final class MemoryRestoreLog implements RestoreLog {
    private final Clock clock;
    private RestoreEntry entry;

    MemoryRestoreLog(RestoreEntry entry, Clock clock) {
        this.entry = entry;
        this.clock = clock;
    }

    @Override
    public synchronized RestoreEntry getEntry() {
        return entry;
    }

    @Override
    public boolean isReadOnly() {
        return true;
    }

    @Override
    public synchronized boolean isOwned() {
        return !entry.isReleased();
    }

    @Override
    public synchronized void recordProgress(RestoreProgress progress, ByteString grants) {
        entry.checkRunning();
        entry = entry.withUpdate(createHeader(), progress, grants);
    }

    @Override
    public synchronized void recordEnd(RestoreProgress progress, @Nullable Reason failure) {
        entry.checkRunning();
        entry = entry.withEnd(createHeader(), progress, failure);
        if (failure == null) {
            recordRelease();
        }
    }

    @Override
    public synchronized void recordRelease() {
        entry = entry.withRelease();
    }

    synchronized void cancelRestore(String actor) {
        recordEnd(entry.progress(), RestoreFailures.describeCancellation(entry, actor));
    }

    synchronized void recordPendingNodes(RestoreEvents.PendingNodesChanged event) {
        if (entry.isCompleted()) {
            entry = entry.withPendingNodes(event.nodes(), event.datacentersWithoutQuorum());
        }
    }

    private RecordHeader createHeader() {
        return new RecordHeader(
                entry.start().position(), clock.instant(), entry.start().actor());
    }
}
