package io.schemafence.agent.source;

import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.PinnedSnapshot;

/** What the node pinned, and its state before that. */
public record NodeSnapshot(PinnedSnapshot pinned, NodeState stateBefore) {}
