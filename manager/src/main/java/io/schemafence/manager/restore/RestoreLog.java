package io.schemafence.manager.restore;

import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.RestoreEntry;
import org.jspecify.annotations.Nullable;

/** Where one restore records its state. Thread-safe. */
interface RestoreLog {
    /** Returns the last known entry, without a request to the repository. */
    RestoreEntry getEntry();

    /** Returns whether the restore is still running under this manager, by the newest state of the log. */
    boolean isOwned();

    /** Records {@code state}, or throws if the restore is no longer owned. */
    void updateState(RestoreState state);

    /** Ends the restore, successfully if {@code failure} is null. Throws if it is no longer owned. */
    void endRestore(RestoreState state, @Nullable Reason failure);

    default RestoreState getState() {
        return new RestoreState(getEntry().attributes());
    }
}
