package io.schemafence.testnode;

/**
 * Stops a write after it has read durable_writes and before it enters the write order, by holding the lock of a view. The
 * write deletes the partition 1 of every table in a keyspace that has a view.
 */
public interface UnloggedWriteStallMBean {
    /** Starts a write that waits on its own thread, without a timeout. */
    void startBlockingWrite(String keyspaceName);

    /** Starts a write that returns to the mutation stage's queue until it times out. */
    void startDeferredWrite(String keyspaceName);

    boolean hasWriteEnded();

    void releaseLocks();
}
