package io.schemafence.repository.backup;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.verify.DamageScanner;
import io.schemafence.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Resolves the ID of a recovery point, or {@code latest-point}. */
public final class PointResolver {
    public static final String LATEST_POINT = "latest-point";

    private PointResolver() {}

    public static boolean isPointName(String name) {
        return name.equals(LATEST_POINT)
                || (BackupId.isValid(name) && BackupId.parse(name).isPoint());
    }

    /** Returns the point with its present damage, or empty if {@code name} stands for a backup.
     *
     * @throws CatalogRefusalException if there is no such point, or the newest is of a cluster that lacks the former owner's data
     */
    public static Optional<ResolvedBackup> findPoint(ObjectStore store, CatalogState state, String name) {
        return findPoint(store, state, name, TableSelection.ALL);
    }

    /** Like {@link #findPoint(ObjectStore, CatalogState, String)}. {@code latest-point} skips points with damage in {@code selection}, unless all have some. */
    public static Optional<ResolvedBackup> findPoint(
            ObjectStore store, CatalogState state, String name, TableSelection selection) {
        if (!isPointName(name)) {
            return Optional.empty();
        }
        if (name.equals(LATEST_POINT)) {
            return Optional.of(skipDamagedPoints(store, state, TableSet.of(selection)));
        }
        BackupEntry point = new RecoveryPoints(store).readPoint(state, BackupId.parse(name));
        return Optional.of(new ResolvedBackup(
                DamageScanner.addRecordedDamage(store, state, point),
                BackupResolver.describeUnrestored(new BackupHistory(state), point).stream()
                        .toList()));
    }

    private static ResolvedBackup skipDamagedPoints(ObjectStore store, CatalogState state, TableSet tables) {
        RecoveryPoints points = new RecoveryPoints(store);
        List<BackupId> examinedIds = new ArrayList<>();
        BackupEntry newest = DamageScanner.addRecordedDamage(store, state, readNewestPoint(points, state, examinedIds));
        BackupEntry point = Optional.ofNullable(newest.damage())
                .filter(damage -> damage.mayAffect(tables))
                .flatMap(damage -> DamageScanner.findNewestUndamagedPoint(store, state, tables))
                .orElse(newest);
        checkRestoredCluster(state, point);
        List<String> warnings = new ArrayList<>(describeNewerBackup(state, point, tables));
        if (!point.id().equals(examinedIds.get(0))) {
            warnings.add(LATEST_POINT + " is " + point.id() + ". The newer recovery points, up to " + examinedIds.get(0)
                    + ", are damaged");
        }
        return new ResolvedBackup(point, warnings);
    }

    /** Returns the newest point whose entry is readable, and adds the ID of each point up to it to {@code examinedIds}. */
    private static BackupEntry readNewestPoint(RecoveryPoints points, CatalogState state, List<BackupId> examinedIds) {
        for (BackupId id : points.listNewestFirst(state)) {
            examinedIds.add(id);
            Optional<BackupEntry> point = points.findReadablePoint(state, id);
            if (point.isPresent()) {
                return point.get();
            }
        }
        throw new CatalogRefusalException(Refusal.NOT_FOUND, "The repository holds no recovery point");
    }

    private static void checkRestoredCluster(CatalogState state, BackupEntry point) {
        Optional<String> problem = BackupResolver.describeUnrestored(new BackupHistory(state), point);
        if (problem.isPresent()) {
            throw new CatalogRefusalException(
                    Refusal.AMBIGUOUS_LATEST,
                    problem.get() + "; name a backup, or a point from `schemafence list --recovery-window`, by its ID");
        }
    }

    private static List<String> describeNewerBackup(CatalogState state, BackupEntry point, TableSet tables) {
        BackupHistory history = new BackupHistory(state);
        return history
                .findNewest(backup -> backup.start().position() > point.start().position()
                        && backup.getRestorableTables().mayOverlap(tables)
                        && history.findUnrestoredPredecessor(backup).isEmpty())
                .map(backup -> "Backup " + backup.id() + " is newer than the newest recovery point, " + point.id()
                        + (backup.restoresTables(tables) ? "" : ", for some of the tables"))
                .stream()
                .toList();
    }
}
