package io.schemafence.agent.download;

import java.util.Set;

/** A download has written all that it could read, but some saved files are missing or corrupt. */
public final class IncompleteDownloadException extends RuntimeException {
    private final transient Set<String> damagedKeys;

    IncompleteDownloadException(String message, Set<String> damagedKeys) {
        super(message);
        this.damagedKeys = Set.copyOf(damagedKeys);
    }

    /** Returns the keys of the missing or corrupt objects. */
    public Set<String> getDamagedKeys() {
        return damagedKeys;
    }
}
