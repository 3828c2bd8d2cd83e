package io.schemafence.cli.service;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.client.HttpsTransport;
import io.schemafence.manager.api.ApiException;
import io.schemafence.manager.api.ProgressSource;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** Asks the managers in {@code client.managers}, which may include this one, for a backup's progress or a read-only restore. */
record PeerProgress(List<URI> managers, HttpsTransport transport) implements ProgressSource {
    /** Shorter than the time for which {@code show} waits for this manager. */
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** Shorter than the time for which a command waits for this manager. */
    private static final Duration RESTORE_TIMEOUT = Duration.ofSeconds(5);

    @Override
    public Optional<JsonNode> findRestore(RestoreId id, Duration waitTimeout, String token) {
        return forwardCall(
                id, ApiCall.getOperation(id).withParameter("wait_ms", waitTimeout.toMillis()), waitTimeout, token);
    }

    @Override
    public Optional<JsonNode> cancelRestore(RestoreId id, String token) {
        return forwardCall(id, ApiCall.cancelOperation(id), Duration.ZERO, token);
    }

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

    private Optional<JsonNode> forwardCall(RestoreId id, ApiCall call, Duration waitTimeout, String token) {
        return findManager(id, token).map(manager -> {
            try {
                return transport.sendRequest(manager, call, token, RESTORE_TIMEOUT.plus(waitTimeout));
            } catch (IOException e) {
                throw createUnavailableException(id, manager, e);
            }
        });
    }

    /** A manager that refuses the connection has stopped, which ended its read-only restores. One that times out may only be paused. */
    private Optional<URI> findManager(RestoreId id, String token) {
        ApiException timeout = null;
        for (URI manager : managers) {
            try {
                transport.sendRequest(
                        manager, ApiCall.getOperation(id).withParameter("local", true), token, RESTORE_TIMEOUT);
                return Optional.of(manager);
            } catch (SocketTimeoutException e) {
                timeout = createUnavailableException(id, manager, e);
            } catch (IOException | ApiException e) {
                LoggerFactory.getLogger(PeerProgress.class)
                        .debug("Manager {} did not return {}: {}", manager, id, e.toString());
            }
        }
        if (timeout != null) {
            throw timeout;
        }
        return Optional.empty();
    }

    private static ApiException createUnavailableException(RestoreId id, URI manager, IOException cause) {
        return new ApiException(
                503,
                "peer_unavailable",
                "Restore " + id + " is not in the catalog, and manager " + manager
                        + ", which may run it as read-only, does not answer: " + cause.getMessage());
    }
}
