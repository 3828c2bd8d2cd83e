package io.schemafence.repository.backup;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.verify.DamageScanner;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreTasks;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The backups and recovery points of one catalog state. A backup's entry is in the catalog and a point's beside it; readers
 * need not know which. Thread-safe.
 */
public final class Sources {
    /** A point has the position of the last record before it, and its ID sorts after that of the backup which starts there. */
    public static final Comparator<BackupEntry> OLDEST_FIRST = Comparator.<BackupEntry>comparingLong(
                    source -> source.start().position())
            .thenComparing(source -> source.id().value());

    private static final int READ_BATCH_SIZE = 32;

    private final ObjectStore store;
    private final CatalogState state;
    private final RecoveryPoints points;

    public Sources(ObjectStore store, CatalogState state) {
        this.store = store;
        this.state = state;
        points = new RecoveryPoints(store);
    }

    /**
     * Returns a source with its present damage.
     *
     * @throws CatalogRefusalException if it never existed or has expired
     */
    public BackupEntry readSource(BackupId id) {
        state.checkRetained(id);
        return state.findBackup(id).orElseGet(() -> addDamage(points.readPoint(state, id)));
    }

    /** Returns a retained source whose entry is readable. A point lacks its later damage. */
    public Optional<BackupEntry> findEntry(BackupId id) {
        return state.findBackup(id).or(() -> points.findReadablePoint(state, id));
    }

    /** Returns the IDs of all listed backups and retained points. */
    public List<BackupId> listIds() {
        return Stream.concat(state.backups().keySet().stream(), points.listPoints(state).stream())
                .toList();
    }

    /** Reads the entries of all committed sources but safety backups, lazily. A point lacks its later damage. */
    public Iterable<BackupEntry> readNewestFirst() {
        Iterable<BackupEntry> pointEntries = FluentIterable.from(Lists.reverse(state.pointSeries()))
                .transformAndConcat(
                        series -> Lists.partition(Lists.reverse(points.listPoints(series)), READ_BATCH_SIZE))
                .transformAndConcat(ids -> StoreTasks.mapConcurrently(store.getRequestExecutor(), ids, this::findEntry))
                .transformAndConcat(entry -> entry.stream().toList());
        return Iterables.mergeSorted(
                List.of(
                        Iterables.filter(new BackupHistory(state).listNewestFirst(), BackupEntry::isCommitted),
                        pointEntries),
                OLDEST_FIRST.reversed());
    }

    /** Returns {@code source} with the present effect of the recorded damage, which the catalog states only for backups. */
    public BackupEntry addDamage(BackupEntry source) {
        return state.findBackup(source.id()).orElseGet(() -> DamageScanner.addRecordedDamage(store, state, source));
    }

    /** Returns whether {@code source} restores all rows of {@code table}, which is in the schema of its manifest {@code root}. */
    public static boolean holdsTable(BackupEntry source, RootManifest root, TableDefinition table) {
        return source.restoresTable(table.getKeyspace() + "." + table.getName())
                && source.parameters().selection().matchesDefinition(table)
                && root.getTableProblemsList().stream()
                        .noneMatch(problem -> problem.getPreventsRestore()
                                && problem.getTableId().equals(table.getId()));
    }
}
