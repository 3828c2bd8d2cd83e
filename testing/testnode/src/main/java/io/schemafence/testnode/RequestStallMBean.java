package io.schemafence.testnode;

/** Stops a write between the commit log and its memtable, or keeps a read open. */
public interface RequestStallMBean {
    /** Logs the deletion of the partition {@code key} of a table whose partition key is one int. */
    void logWrite(String keyspaceName, String tableName, String key);

    /** Applies the logged write to its memtable. */
    void applyWrite();

    /** A DROP of the table waits for this read after it has removed the table's store, and before it publishes its epoch. */
    void startRead(String keyspaceName, String tableName);

    void endRead();
}
