package io.schemafence.testnode;

import java.util.List;

/** Holds a table's monitor, as Cassandra does while it waits for the table's compactions to stop. */
public interface MonitorStallMBean {
    void lockTable(String keyspaceName, String tableName);

    /** Returns the class in which each thread waits for that monitor. */
    List<String> listBlockedClasses();

    void unlockTable();
}
