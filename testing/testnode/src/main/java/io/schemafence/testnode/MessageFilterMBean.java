package io.schemafence.testnode;

import java.util.List;

/** Drops internode messages of one Cassandra node. Each call replaces the previous list; an empty list drops none. */
public interface MessageFilterMBean {
    /** Drops every message from and to these IP addresses. */
    void blockPeers(List<String> addresses);

    /** Drops every received message with one of these verbs, such as {@code TCM_REPLICATION}. */
    void blockVerbs(List<String> verbs);
}
