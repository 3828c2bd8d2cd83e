package io.schemafence.testnode;

import java.io.IOException;

/** Simulates a commit log replay that fails halfway. */
public interface InterruptedReplayMBean {
    /** Like the commit log's operation {@code recover}, but without its final flush. */
    void replaySegment(String path) throws IOException;
}
