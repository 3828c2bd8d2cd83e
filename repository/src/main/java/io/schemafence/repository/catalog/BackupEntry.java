package io.schemafence.repository.catalog;

import com.google.common.collect.Lists;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.selection.Globs;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog knows of one backup.
 *
 * @param end null while the backup runs
 * @param result null unless the backup was committed
 * @param endReason why the backup did not end as restorable
 */
public record BackupEntry(
        BackupId id,
        BackupParameters parameters,
        RecordHeader start,
        @Nullable RecordHeader end,
        @Nullable BackupResult result,
        @Nullable Reason endReason,
        @Nullable Damage damage) {
    public BackupStatus getStatus() {
        if (result == null) {
            return isRunning() ? BackupStatus.RUNNING : BackupStatus.FAILED;
        }
        return damage == null ? result.status() : BackupStatus.DAMAGED;
    }

    /** Returns the reason for the current status, which is empty if the backup is running or restorable. */
    public Optional<Reason> findReason() {
        return damage == null ? Optional.ofNullable(endReason) : Optional.of(damage.toReason());
    }

    public boolean isRunning() {
        return end == null;
    }

    public boolean isCommitted() {
        return result != null;
    }

    public boolean isRestorable() {
        return getStatus() == BackupStatus.RESTORABLE;
    }

    /** Returns whether a restore requested this backup of the tables that it replaces. Its actor is the restore's ID. */
    public boolean isSafetyBackup() {
        return RestoreId.isValid(start.actor());
    }

    /** Returns whether the backup holds all that the cluster held, which in an unfinished table is not every row. */
    public boolean holdsAllRows() {
        return isCommitted()
                && damage == null
                && getUnrestorableTables().reasonsByGlob().values().stream()
                        .allMatch(reason -> reason == ReasonCode.RESTORE_UNFINISHED);
    }

    /** Returns the tables that an ended backup did not save whole, or that are damaged. */
    public UnrestorableTables getUnrestorableTables() {
        UnrestorableTables tables = result == null ? UnrestorableTables.NONE : result.unrestorableTables();
        if (endReason != null && tables.isEmpty()) {
            tables = UnrestorableTables.ofAllTables(endReason.code());
        }
        return damage == null ? tables : tables.merge(damage.tables());
    }

    /** Returns the user tables for which this backup is restorable: it holds the table whole, or none had that name. */
    public TableSet getRestorableTables() {
        Set<String> globs = isCommitted() ? getUnrestorableTables().getGlobs() : Set.of(TableSet.ALL_TABLES);
        return TableSet.of(parameters.selection())
                .subtractGlobs(globs.stream()
                        .filter(glob -> !SystemKeyspaces.contains(glob.substring(0, Math.max(0, glob.indexOf('.')))))
                        .toList());
    }

    public boolean mayRestoreKeyspace(String keyspace) {
        TableSet tables = TableSet.of(keyspace + ".*");
        return getRestorableTables().mayOverlap(tables)
                && parameters.selection().listParts().stream().map(TableSet::of).anyMatch(tables::mayOverlap);
    }

    public boolean hasRestorableTables() {
        return !getRestorableTables().isEmpty();
    }

    /** Returns whether this backup is known to be restorable for all of {@code tables}. */
    public boolean restoresTables(TableSet tables) {
        return tables.isSubsetOf(List.of(getRestorableTables()))
                && tables.isSubsetOf(Lists.transform(parameters.selection().listParts(), TableSet::of));
    }

    /** Returns whether this backup holds the user table {@code keyspace.table} whole, or none had that name. */
    public boolean restoresTable(String qualifiedName) {
        return isCommitted()
                && parameters.selection().matchesName(qualifiedName)
                && getUnrestorableTables().getGlobs().stream()
                        .noneMatch(glob -> Globs.matchesGlob(glob, qualifiedName));
    }

    /**
     * Returns the result of a committed backup.
     *
     * @throws CatalogRefusalException if the backup is running or failed
     */
    public BackupResult requireResult() {
        if (result == null) {
            throw new CatalogRefusalException(
                    Refusal.NOT_COMMITTED, "Backup " + id + " has status " + getStatus() + " and no committed data");
        }
        return result;
    }

    BackupEntry withEnd(RecordHeader newEnd, @Nullable BackupResult newResult, @Nullable Reason reason) {
        return new BackupEntry(id, parameters, start, newEnd, newResult, reason, null);
    }

    public BackupEntry withDamage(@Nullable Damage newDamage) {
        return new BackupEntry(id, parameters, start, end, result, endReason, newDamage);
    }
}
