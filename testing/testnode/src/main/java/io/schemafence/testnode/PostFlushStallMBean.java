package io.schemafence.testnode;

/** Blocks the step that follows every flush. A TRUNCATE then waits between its memtable and its SSTables. */
public interface PostFlushStallMBean {
    void startStall() throws IllegalAccessException;

    /** Ends one stall. */
    void endStall();
}
