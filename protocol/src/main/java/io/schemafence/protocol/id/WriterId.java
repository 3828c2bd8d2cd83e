package io.schemafence.protocol.id;

/** Names whoever writes objects outside the catalog. It is part of each such key, and the catalog records its start and end. */
public sealed interface WriterId extends Comparable<WriterId> permits BackupId, SessionId {
    String value();

    static WriterId parse(String text) {
        return text.startsWith(SessionId.PREFIX) ? new SessionId(text) : new BackupId(text);
    }

    /** Returns whether {@link #parse} accepts {@code text}. */
    static boolean isValid(String text) {
        return text.matches("(" + SessionId.PREFIX + ")?" + IdText.TIMESTAMPED_PATTERN);
    }

    @Override
    default int compareTo(WriterId other) {
        return value().compareTo(other.value());
    }
}
