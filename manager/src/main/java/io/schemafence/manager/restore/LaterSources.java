package io.schemafence.manager.restore;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.schemafence.manager.restore.plan.RestoreSource;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Searches the backups and recovery points that began after one had ended, and that have all roles and grants. */
final class LaterSources {
    private static final Logger LOGGER = LoggerFactory.getLogger(LaterSources.class);

    private record Candidate(Instant startTime, RestoreSource source) {}

    private final ObjectStore store;
    private final CatalogState catalog;
    private final BackupEntry restored;

    LaterSources(ObjectStore store, CatalogState catalog, BackupEntry restored) {
        this.store = store;
        this.catalog = catalog;
        this.restored = restored;
    }

    /** Returns the newest one whose schema has one of {@code tableIds}, with only {@code keyspaces} and {@code system_auth}. */
    Optional<RestoreSource> findNewest(Set<ByteString> tableIds, Set<String> keyspaces) {
        Instant endTime = Objects.requireNonNull(restored.end()).time();
        List<Optional<BackupEntry>> backups = catalog.listBackups().stream()
                .filter(backup -> backup.isCommitted() && backup.start().time().isAfter(endTime))
                .sorted(Comparator.comparingLong(backup -> backup.start().position()))
                .map(Optional::of)
                .toList();
        RecoveryPoints points = new RecoveryPoints(store);
        List<BackupId> pointIds = points.listPoints(catalog).stream()
                .filter(id -> !id.parseTime().isBefore(endTime.truncatedTo(ChronoUnit.SECONDS)))
                .toList();
        return Stream.of(backups, Lists.transform(pointIds, id -> points.findReadablePoint(catalog, id)))
                .flatMap(entries -> searchLast(entries, tableIds, keyspaces).stream())
                .filter(candidate -> candidate.startTime().isAfter(endTime))
                .max(Comparator.comparing(Candidate::startTime))
                .map(Candidate::source);
    }

    /** A dropped table stays absent, so this bisects. An unusable entry can only make the result an older one. */
    private Optional<Candidate> searchLast(
            List<Optional<BackupEntry>> oldestFirst, Set<ByteString> tableIds, Set<String> keyspaces) {
        Optional<Candidate> last = Optional.empty();
        int low = 0;
        int high = oldestFirst.size() - 1;
        // The tables of a renamed copy usually still exist, so the newest entry is tried first.
        for (int index = high; low <= high; index = (low + high + 1) / 2) {
            Optional<Candidate> candidate = oldestFirst
                    .get(index)
                    .flatMap(entry -> readCandidate(entry, keyspaces))
                    .filter(read -> read.source().schema().getTablesList().stream()
                            .map(TableDefinition::getId)
                            .anyMatch(tableIds::contains));
            if (candidate.isPresent()) {
                last = candidate;
                low = index + 1;
            } else {
                high = index - 1;
            }
        }
        return last;
    }

    /** The schema is captured after the nodes' snapshots, so no drop has revoked a grant on one of its tables. Role copies are taken later. */
    private Optional<Candidate> readCandidate(BackupEntry entry, Set<String> keyspaces) {
        if (!new BackupHistory(catalog).hasCompleteRoles(entry)) {
            return Optional.empty();
        }
        try {
            RootManifest root = RootManifests.read(store, entry.requireResult().rootManifest());
            if (!root.hasSchema() || root.getRoleCopiesCount() > 0) {
                return Optional.empty();
            }
            BackupReader reader = new BackupReader(store);
            ClusterSchema schema = reader.readProvenSchema(root, keyspaces::contains);
            return Optional.of(new Candidate(
                    entry.start().time(), new RestoreSource(entry, root, schema, reader.readDamage(catalog, entry))));
        } catch (StoreException e) {
            LOGGER.warn("Cannot compare the saved grants with those of {}: {}", entry.id(), e.getMessage());
            return Optional.empty();
        }
    }
}
