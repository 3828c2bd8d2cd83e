package io.schemafence.agent.source;

import io.schemafence.protocol.plugin.PinnedSnapshot;

/** What the node pinned, and the Cassandra version that wrote it. */
public record NodeSnapshot(PinnedSnapshot pinned, String cassandraVersion) {}
