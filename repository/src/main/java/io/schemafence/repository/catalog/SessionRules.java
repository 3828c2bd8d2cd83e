package io.schemafence.repository.catalog;

import com.google.common.collect.Sets;
import io.schemafence.protocol.id.SessionId;
import java.util.List;
import java.util.Set;

/** Validates and applies the records of upload sessions. */
final class SessionRules {
    private SessionRules() {}

    static void validateOpen(CatalogState state, SessionEvents.SessionOpened event) {
        if (state.getKnownWriters().contains(event.id())) {
            throw new CatalogRefusalException(Refusal.DUPLICATE_ID, "Session " + event.id() + " already exists");
        }
        if (!event.pins().partialUploads().isEmpty()) {
            throw new CatalogRefusalException(
                    Refusal.INVALID_REFERENCE, "Session " + event.id() + " cannot pin a partial upload");
        }
        BackupRules.checkPins(state, event.pins());
    }

    static void applyOpen(Transition next, SessionEvents.SessionOpened event) {
        next.sessions = next.sessions.openSession(event.id(), event.pins());
    }

    static void validateClose(CatalogState state, SessionEvents.SessionClosed event) {
        if (!state.sessions().open().containsKey(event.id())) {
            throw new CatalogRefusalException(Refusal.NOT_RUNNING, "Session " + event.id() + " is not open");
        }
    }

    static void applyClose(Transition next, SessionEvents.SessionClosed event) {
        next.sessions.open().getOrDefault(event.id(), Pins.NONE).backups().forEach(next::releasePin);
        next.sessions = next.sessions.closeSession(event.id(), next.header.position());
    }

    /** Refuses unless each of {@code ids} is open or pinned. */
    static void checkProtected(CatalogState state, List<SessionId> ids) {
        Set<SessionId> released = Sets.difference(Set.copyOf(ids), state.getProtectedSessions());
        if (!released.isEmpty()) {
            throw new CatalogRefusalException(
                    Refusal.INVALID_REFERENCE, "Sessions " + released + " are neither open nor pinned");
        }
    }

    /** Removes the sessions that a cleanup at {@code cleanupPosition} has examined. */
    static void removeCleanedSessions(Transition next, long cleanupPosition) {
        next.sessions.closed().forEach((id, position) -> {
            if (position <= cleanupPosition) {
                next.sessions = next.sessions.removeSession(id);
            }
        });
        next.graph = next.graph.pruneSessions(
                Sets.union(next.sessions.open().keySet(), next.sessions.closed().keySet()));
    }
}
