package io.schemafence.manager.restore;

import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.RecordHeader;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.catalog.RestoreEntry;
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
    public synchronized boolean isOwned() {
        return entry.isRunning();
    }

    @Override
    public synchronized void updateState(RestoreState state) {
        replaceEntry(state, null, null);
    }

    @Override
    public synchronized void endRestore(RestoreState state, @Nullable Reason failure) {
        replaceEntry(
                state.toSummary(),
                new RecordHeader(
                        entry.start().position(), clock.instant(), entry.start().actor()),
                failure);
    }

    private void replaceEntry(RestoreState state, @Nullable RecordHeader end, @Nullable Reason failure) {
        if (!entry.isRunning()) {
            throw new CatalogRefusalException(Refusal.NOT_RUNNING, "Restore " + entry.id() + " has already ended");
        }
        entry = new RestoreEntry(
                entry.id(), entry.backupId(), entry.cluster(), entry.start(), end, failure, state.attributes());
    }
}
