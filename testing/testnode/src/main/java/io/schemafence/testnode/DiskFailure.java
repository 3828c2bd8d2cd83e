package io.schemafence.testnode;

import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.apache.cassandra.concurrent.ScheduledExecutors;
import org.apache.cassandra.io.FSReadError;
import org.apache.cassandra.utils.JVMStabilityInspector;

/** Simulates a failing or slow disk. Created over JMX. */
public final class DiskFailure implements DiskFailureMBean {
    @Override
    public void stallDeletions() {
        ScheduledExecutors.nonPeriodicTasks.execute(() -> {
            while (!Thread.currentThread().isInterrupted()) {
                LockSupport.park();
            }
        });
    }

    @Override
    public void reportReadError(String path) {
        JVMStabilityInspector.inspectThrowable(new FSReadError(new IOException("Input/output error"), path));
    }
}
