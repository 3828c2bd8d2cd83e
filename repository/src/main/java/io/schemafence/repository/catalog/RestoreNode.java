package io.schemafence.repository.catalog;

import com.fasterxml.jackson.annotation.JsonValue;
import io.schemafence.protocol.id.HostId;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a restore's tables.
 *
 * @param truncationDigest identifies the node's records of {@code TRUNCATE} on those tables from before the restore; null
 *     if the node has not been reached yet
 */
public record RestoreNode(
        HostId hostId,
        String address,
        State state,
        @Nullable String truncationDigest) {
    /** How far the node is. The string form is the name that users see. */
    public enum State {
        /** It lacks rows, and is not loading them from the backup. */
        PENDING,
        LOADING,
        FILLED;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
