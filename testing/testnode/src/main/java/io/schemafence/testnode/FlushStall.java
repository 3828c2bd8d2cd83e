package io.schemafence.testnode;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.utils.FBUtilities;

/** Occupies Cassandra's flush writers, so that a flush creates its files and writes no row. Created over JMX. */
public final class FlushStall implements FlushStallMBean {
    @Override
    public void startStall() throws IllegalAccessException {
        Object executors = FBUtilities.getProtectedField(ColumnFamilyStore.class, "perDiskflushExecutors")
                .get(null);
        for (Executor executor :
                (Executor[]) FBUtilities.getProtectedField(executors.getClass(), "nonLocalSystemflushExecutors")
                        .get(executors)) {
            for (int index = 0; index < DatabaseDescriptor.getFlushWriters(); index++) {
                executor.execute(new Semaphore(0)::acquireUninterruptibly);
            }
        }
    }
}
