package io.schemafence.testnode;

/** Runs the steps of {@code nodetool cms reconfigure} one at a time. */
public interface CmsReconfigurationMBean {
    /** Commits the new replication factor, and changes no member yet. */
    void startReconfiguration(String memberCount);

    /** Returns whether another step remains. */
    boolean executeStep();
}
