package io.schemafence.agent.attach;

import io.schemafence.protocol.input.InvalidInputException;
import java.nio.file.Path;

/**
 * Which node gets the plugin, and from where.
 *
 * @param nodeAddress the node's {@code listen_address}
 * @param storagePort the node's {@code storage_port}
 * @param pluginDirectory the directory of the plugin's jars
 * @param loadsMissingPlugin if false, only a plugin of another build is replaced
 */
public record AttachSettings(
        String nodeAddress, int storagePort, Path socketPath, Path pluginDirectory, boolean loadsMissingPlugin) {
    public AttachSettings {
        if (nodeAddress.isBlank()) {
            throw new InvalidInputException("nodeAddress must not be blank");
        }
        if (storagePort < 1 || storagePort > 65535) {
            throw new InvalidInputException("storagePort must be from 1 to 65535, but is " + storagePort);
        }
    }
}
