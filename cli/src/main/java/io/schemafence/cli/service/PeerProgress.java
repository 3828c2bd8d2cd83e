package io.schemafence.cli.service;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.client.HttpsTransport;
import io.schemafence.manager.api.ApiException;
import io.schemafence.manager.api.ProgressSource;
import io.schemafence.protocol.id.BackupId;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** Asks the managers in {@code client.managers}, which may include this one, for a backup's progress. */
record PeerProgress(List<URI> managers, HttpsTransport transport) implements ProgressSource {
    /** Shorter than the time for which {@code show} waits for this manager. */
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    @Override
    public Optional<JsonNode> findProgress(BackupId id, String token) {
        for (URI manager : managers) {
            try {
                JsonNode backup = transport.sendRequest(
                        manager, ApiCall.getOperation(id).withParameter("local", true), token, TIMEOUT);
                if (backup.has("step")) {
                    return Optional.of(backup);
                }
            } catch (IOException | ApiException e) {
                LoggerFactory.getLogger(PeerProgress.class)
                        .debug("Manager {} gave no progress of backup {}: {}", manager, id, e.toString());
            }
        }
        return Optional.empty();
    }
}
