package io.schemafence.testnode;

/** The JMX interface of {@link FlushStall}. */
public interface FlushStallMBean {
    /** Stalls every later flush until the process exits. */
    void startStall() throws IllegalAccessException;
}
