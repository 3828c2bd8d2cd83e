package io.schemafence.manager.restore;

import com.google.protobuf.ByteString;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.catalog.RestoreEvents;
import io.schemafence.repository.catalog.RestoreProgress;
import org.jspecify.annotations.Nullable;

/**
 * Where one restore records its state. A change throws {@link CatalogRefusalException} if the restore has been cancelled
 * or taken over. Thread-safe.
 */
public interface RestoreLog {
    /** Returns the last known entry, without a request to the repository. */
    RestoreEntry getEntry();

    /** Returns whether the restore writes nothing to the repository, so that no other manager can resume it. */
    boolean isReadOnly();

    /** Returns whether this manager is responsible for the restore, by the newest state of the log. */
    boolean isOwned();

    /** See {@link RestoreEvents.RestoreUpdated}. */
    void recordProgress(RestoreProgress progress, ByteString grants);

    /** Ends the restore. Without a {@code failure}, that also releases it. */
    void recordEnd(RestoreProgress progress, @Nullable Reason failure);

    void recordRelease();
}
