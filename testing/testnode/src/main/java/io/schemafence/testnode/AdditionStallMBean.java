package io.schemafence.testnode;

/** Stops an import or a stream after its SSTables have become visible, as the build of a legacy index does. */
public interface AdditionStallMBean {
    /** Delays the notification of each addition to the table for those who subscribe after this call. */
    void stallTable(String keyspaceName, String tableName);

    /** Returns when an addition is stalled. */
    void awaitAddition();

    void resumeAddition();
}
