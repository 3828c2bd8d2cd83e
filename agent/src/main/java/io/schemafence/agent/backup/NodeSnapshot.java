package io.schemafence.agent.backup;

import io.schemafence.protocol.plugin.PinnedSnapshot;

/** What the node pinned, and the Cassandra version that wrote it. */
record NodeSnapshot(PinnedSnapshot pinned, String cassandraVersion) {}
