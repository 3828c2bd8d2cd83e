package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the next backup or recovery point needs of this one to find a loss of data.
 *
 * @param idsByHost each node's IDs of losses and closed gaps, which this source has accounted for
 * @param baselines for the keyspaces in which this source could not rule out a loss, the last source that could
 * @param unchecked whether a saved replica may lack rows through a loss that is not recorded
 * @param uncheckedKeyspaces the keyspaces of which that is true. None means all
 * @param keyspacesByLossId the losses that a source of format 4 or earlier has reported, and otherwise empty
 */
public record DataLosses(
        Map<HostId, List<String>> idsByHost,
        List<Baseline> baselines,
        boolean unchecked,
        List<String> uncheckedKeyspaces,
        Map<String, List<String>> keyspacesByLossId) {
    public static final DataLosses NONE = new DataLosses(Map.of(), false);

    /**
     * The last source in which each range of {@code keyspaces} had an intact replica.
     *
     * @param position that of its start
     * @param pointId the last recovery point of which the same is true
     */
    public record Baseline(
            BackupId sourceId,
            long position,
            @Nullable BackupId pointId,
            Map<HostId, List<String>> idsByHost,
            List<String> keyspaces) {
        public Baseline {
            idsByHost = CatalogState.copyInOrder(idsByHost);
            keyspaces = List.copyOf(keyspaces);
        }

        public Baseline withKeyspaces(List<String> newKeyspaces) {
            return new Baseline(sourceId, position, pointId, idsByHost, newKeyspaces);
        }
    }

    public DataLosses {
        idsByHost = CatalogState.copyInOrder(idsByHost);
        baselines = List.copyOf(baselines);
        uncheckedKeyspaces = List.copyOf(uncheckedKeyspaces);
        keyspacesByLossId = CatalogState.copyInOrder(keyspacesByLossId);
    }

    /** Creates a value as format 4 stored it. */
    public DataLosses(Map<String, List<String>> keyspacesByLossId, boolean unchecked) {
        this(Map.of(), List.of(), unchecked, List.of(), keyspacesByLossId);
    }

    /** Returns whether a keyspace that passes {@code keyspaceFilter} may have had a loss that is not recorded. */
    public boolean hasUncheckedKeyspace(Predicate<String> keyspaceFilter) {
        return unchecked
                && (uncheckedKeyspaces.isEmpty() || uncheckedKeyspaces.stream().anyMatch(keyspaceFilter));
    }

    public Optional<Baseline> findBaseline(String keyspace) {
        return baselines.stream()
                .filter(baseline -> baseline.keyspaces().contains(keyspace))
                .findFirst();
    }

    /** Returns whether this source has ruled out or recorded every loss that precedes it. */
    public boolean isComplete() {
        return !unchecked && baselines.isEmpty();
    }

    /** Returns whether a recovery point that passes {@code filter} may turn out to be the last before a loss. */
    public boolean needsPoint(Predicate<BackupId> filter) {
        return baselines.stream().anyMatch(baseline -> baseline.pointId() != null && filter.test(baseline.pointId()));
    }
}
