package io.schemafence.testnode;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Keyspace;

/** Holds one table's monitor on its own thread. Created over JMX. */
public final class MonitorStall implements MonitorStallMBean {
    private static final String THREAD_NAME = "monitor-stall";

    private final Semaphore acquired = new Semaphore(0);
    private final Semaphore released = new Semaphore(0);

    @Override
    public void lockTable(String keyspaceName, String tableName) {
        ColumnFamilyStore store = Keyspace.open(keyspaceName).getColumnFamilyStore(tableName);
        new Thread(() -> holdMonitor(store), THREAD_NAME).start();
        acquired.acquireUninterruptibly();
    }

    private void holdMonitor(ColumnFamilyStore store) {
        synchronized (store) {
            acquired.release();
            released.acquireUninterruptibly();
        }
    }

    @Override
    public List<String> listBlockedClasses() {
        return Stream.of(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false))
                .filter(thread -> THREAD_NAME.equals(thread.getLockOwnerName()))
                .map(thread -> thread.getStackTrace()[0].getClassName())
                .collect(Collectors.toList());
    }

    @Override
    public void unlockTable() {
        released.release();
    }
}
