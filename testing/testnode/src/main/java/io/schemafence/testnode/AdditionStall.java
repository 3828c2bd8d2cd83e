package io.schemafence.testnode;

import java.util.concurrent.Semaphore;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.notifications.SSTableAddedNotification;

/** Created over JMX. */
public final class AdditionStall implements AdditionStallMBean {
    private final Semaphore stalled = new Semaphore(0);
    private final Semaphore resumed = new Semaphore(0);

    @Override
    public void stallTable(String keyspaceName, String tableName) {
        Keyspace.open(keyspaceName).getColumnFamilyStore(tableName).getTracker().subscribe((notification, sender) -> {
            if (notification instanceof SSTableAddedNotification added
                    && added.memtable().isEmpty()) {
                stalled.release();
                resumed.acquireUninterruptibly();
            }
        });
    }

    @Override
    public void awaitAddition() {
        stalled.acquireUninterruptibly();
    }

    @Override
    public void resumeAddition() {
        resumed.release();
    }
}
