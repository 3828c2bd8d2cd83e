package io.schemafence.protocol.plugin;

import java.util.Optional;

/** The version of the calls with which a manager, the agents and the plugins divide the work of a backup. */
public final class BackupProtocol {
    /** Increment this when a program of the previous version would ignore or misread a part of such a call. */
    public static final int VERSION = 1;

    private BackupProtocol() {}

    /** Returns why a manager of this version cannot back up the node that reported {@code state}. */
    public static Optional<String> findMismatch(NodeState state) {
        return findMismatch("agent", state.getAgentBackupProtocolVersion(), "manager")
                .or(() -> findMismatch("plugin", state.getPluginBackupProtocolVersion(), "manager"));
    }

    /** Returns why this program, which is the {@code ownRole}, cannot work with a {@code peerRole} of {@code peerVersion}. */
    public static Optional<String> findMismatch(String peerRole, int peerVersion, String ownRole) {
        return peerVersion == VERSION
                ? Optional.empty()
                : Optional.of("the " + peerRole + " has backup protocol version " + peerVersion + ", but the " + ownRole
                        + " has version " + VERSION + "; upgrade all managers, agents and plugins to one release");
    }
}
