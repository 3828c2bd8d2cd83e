package io.schemafence.manager.restore.data;

/** A node has failed to load its data, or has stayed unreachable. The message names the node and the cause. */
public final class DataLoadException extends RuntimeException {
    DataLoadException(TargetNode node, String cause) {
        super("Node " + node.address() + " (" + node.hostId() + "): " + cause);
    }
}
