package io.schemafence.testnode;

/** Simulates a failing or slow disk. */
public interface DiskFailureMBean {
    /** Passes an I/O error to Cassandra's {@code disk_failure_policy}. */
    void reportReadError(String path);

    /** Blocks the thread that deletes SSTables until the node drains, which discards that thread's queued tasks. */
    void stallDeletions();
}
