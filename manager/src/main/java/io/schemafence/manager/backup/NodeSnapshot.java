package io.schemafence.manager.backup;

import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.plugin.NodeState;

/**
 * A snapshot attempt that has ended.
 *
 * @param epoch the node's epoch after its last file was pinned
 * @param firstState the node's state before its first attempt
 * @param stateBefore the node's state before the attempt began
 */
record NodeSnapshot(String endpoint, AttemptId attemptId, Epoch epoch, NodeState firstState, NodeState stateBefore) {}
