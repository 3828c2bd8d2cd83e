package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.SessionId;

/** The events of upload sessions: writers that store objects for backups that have not started yet. */
public final class SessionEvents {
    private SessionEvents() {}

    /** Protects the session's prefixes and its pins from cleanup. Refused unless every pin is a retained backup or session. */
    public record SessionOpened(SessionId id, Pins pins) implements CatalogEvent {}

    /** Releases an open session's pins. Once nothing pins the session, no commit can name it, and cleanup examines it. */
    public record SessionClosed(SessionId id) implements CatalogEvent {}
}
