package io.schemafence.manager.restore;

import com.google.common.collect.Maps;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.Lease;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.catalog.RestoreEvents.RestoreEnded;
import io.schemafence.repository.catalog.RestoreEvents.RestoreUpdated;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Records a restore in the catalog, which pins its backup and lets another manager resume it. */
record CatalogRestoreLog(Catalog catalog, RestoreId id, Lease lease) implements RestoreLog {
    @Override
    public RestoreEntry getEntry() {
        return catalog.getCachedState().findRestore(id).orElseThrow();
    }

    @Override
    public boolean isOwned() {
        return catalog.read().findLease(id).filter(lease::equals).isPresent();
    }

    @Override
    public void updateState(RestoreState state) {
        Map<String, String> recorded = getEntry().attributes();
        Map<String, String> changed = Maps.filterEntries(
                state.attributes(), attribute -> !attribute.getValue().equals(recorded.get(attribute.getKey())));
        catalog.append(lease.managerId(), new RestoreUpdated(id, lease.managerId(), Map.copyOf(changed)));
    }

    @Override
    public void endRestore(RestoreState state, @Nullable Reason failure) {
        catalog.append(
                lease.managerId(),
                new RestoreEnded(
                        id, lease.managerId(), failure, state.toSummary().attributes()));
    }
}
