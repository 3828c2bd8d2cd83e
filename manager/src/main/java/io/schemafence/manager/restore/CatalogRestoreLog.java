package io.schemafence.manager.restore;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.Lease;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.catalog.RestoreEvents;
import io.schemafence.repository.catalog.RestoreProgress;
import org.jspecify.annotations.Nullable;

/** Records a restore in the catalog, which pins its backup and lets another manager resume it. */
public record CatalogRestoreLog(Catalog catalog, RestoreId id, Lease lease) implements RestoreLog {
    @Override
    public RestoreEntry getEntry() {
        return catalog.getCachedState().findRestore(id).orElseThrow();
    }

    @Override
    public boolean isReadOnly() {
        return false;
    }

    @Override
    public boolean isOwned() {
        return catalog.read().findLease(id).filter(lease::equals).isPresent();
    }

    @Override
    public void recordProgress(RestoreProgress progress, ByteString grants) {
        catalog.append(lease.managerId(), new RestoreEvents.RestoreUpdated(id, lease.managerId(), progress, grants));
    }

    @Override
    public void recordEnd(RestoreProgress progress, @Nullable Reason failure) {
        catalog.append(
                lease.managerId(),
                new RestoreEvents.RestoreEnded(id, lease.managerId(), failure, progress, failure == null));
    }

    @Override
    public void recordRelease() {
        catalog.append(lease.managerId(), new RestoreEvents.RestoreReleased(id, lease.managerId()));
    }
}
