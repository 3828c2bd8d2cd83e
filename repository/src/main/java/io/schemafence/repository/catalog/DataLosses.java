package io.schemafence.repository.catalog;

import io.schemafence.protocol.format.DataGap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The data losses that a backup's nodes reported.
 *
 * @param keyspacesByLossId for each node's newest loss, the keyspaces in which no other replica compensates for it
 * @param unchecked whether a node without such a replica had not checked for a loss yet
 * @param uncheckedKeyspaces the keyspaces of which that is true. Earlier versions name none, which means all
 */
public record DataLosses(
        Map<String, List<String>> keyspacesByLossId, boolean unchecked, List<String> uncheckedKeyspaces) {
    public static final DataLosses NONE = new DataLosses(Map.of(), false);

    public static final Set<DataGap.Cause> LOSS_CAUSES = Set.of(
            DataGap.Cause.FILES_LOST,
            DataGap.Cause.DISK_ROLLED_BACK,
            DataGap.Cause.UNSYNCED_WRITES_LOST,
            DataGap.Cause.REPLACED_NODE,
            DataGap.Cause.NODE_REMOVED,
            DataGap.Cause.JOINED_WITHOUT_STREAMING,
            DataGap.Cause.REPLICATION_CHANGED,
            DataGap.Cause.INHERITED);

    public DataLosses {
        keyspacesByLossId = CatalogState.copyInOrder(keyspacesByLossId);
        uncheckedKeyspaces = List.copyOf(uncheckedKeyspaces);
    }

    public DataLosses(Map<String, List<String>> keyspacesByLossId, boolean unchecked) {
        this(keyspacesByLossId, unchecked, List.of());
    }

    /** Returns whether a keyspace that passes {@code keyspaceFilter} may have had a loss that is not reported. */
    public boolean hasUncheckedKeyspace(Predicate<String> keyspaceFilter) {
        return unchecked
                && (uncheckedKeyspaces.isEmpty() || uncheckedKeyspaces.stream().anyMatch(keyspaceFilter));
    }
}
