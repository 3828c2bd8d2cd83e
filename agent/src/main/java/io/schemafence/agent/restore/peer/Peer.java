package io.schemafence.agent.restore.peer;

import io.schemafence.protocol.id.HostId;

/**
 * An agent that reads a saved node for a restore.
 *
 * @param isLocal whether it is this agent, whose fragments cross no network
 */
public record Peer(HostId hostId, String endpoint, boolean isLocal) {}
