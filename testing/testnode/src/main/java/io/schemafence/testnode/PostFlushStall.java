package io.schemafence.testnode;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.utils.FBUtilities;

/** Occupies Cassandra's sequential post-flush executor, as another table's slow flush does. Created over JMX. */
public final class PostFlushStall implements PostFlushStallMBean {
    private final Semaphore releases = new Semaphore(0);

    @Override
    public void startStall() throws IllegalAccessException {
        ((Executor) FBUtilities.getProtectedField(ColumnFamilyStore.class, "postFlushExecutor")
                        .get(null))
                .execute(releases::acquireUninterruptibly);
    }

    @Override
    public void endStall() {
        releases.release();
    }
}
