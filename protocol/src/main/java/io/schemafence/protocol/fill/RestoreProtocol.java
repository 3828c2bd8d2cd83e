package io.schemafence.protocol.fill;

import io.schemafence.protocol.plugin.NodeState;

/** The version of the calls with which a manager, the agents and the plugins divide the work of a restore. */
public final class RestoreProtocol {
    /** Increment this when a program of the previous version would ignore or misread a part of such a call. */
    public static final int VERSION = 2;

    private RestoreProtocol() {}

    /** Returns whether both the agent and the plugin that reported {@code state} have this program's version. */
    public static boolean isSupportedBy(NodeState state) {
        return state.getAgentProtocolVersion() == VERSION && state.getPluginProtocolVersion() == VERSION;
    }
}
