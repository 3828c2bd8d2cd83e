package io.schemafence.plugin.worker;

import java.util.Collection;
import java.util.Set;
import org.apache.cassandra.db.compaction.OperationType;
import org.apache.cassandra.db.lifecycle.ILifecycleTransaction;
import org.apache.cassandra.io.sstable.SSTable;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.utils.TimeUUID;

/**
 * Lets a writer create an SSTable without a transaction log and its syncs. The agent's journal says which staged files
 * are complete.
 */
final class UntrackedTransaction implements ILifecycleTransaction {
    private final TimeUUID id = TimeUUID.minAtUnixMillis(0);

    @Override
    public void trackNew(SSTable sstable) {}

    @Override
    public void untrackNew(SSTable sstable) {}

    @Override
    public OperationType opType() {
        return OperationType.WRITE;
    }

    @Override
    public TimeUUID opId() {
        return id;
    }

    @Override
    public boolean isOffline() {
        return true;
    }

    @Override
    public Set<SSTableReader> originals() {
        return Set.of();
    }

    @Override
    public SSTableReader current(SSTableReader reader) {
        return reader;
    }

    @Override
    public boolean isObsolete(SSTableReader reader) {
        return false;
    }

    @Override
    public void checkpoint() {}

    @Override
    public void update(SSTableReader reader, boolean original) {}

    @Override
    public void update(Collection<SSTableReader> readers, boolean original) {}

    @Override
    public void obsolete(SSTableReader reader) {}

    @Override
    public void obsoleteOriginals() {}

    @Override
    public void cancel(SSTableReader reader) {}

    @Override
    public void prepareToCommit() {}

    @Override
    public Throwable commit(Throwable accumulated) {
        return accumulated;
    }

    @Override
    public Throwable abort(Throwable accumulated) {
        return accumulated;
    }

    @Override
    public void close() {}
}
