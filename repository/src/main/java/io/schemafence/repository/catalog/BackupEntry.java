package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import java.util.Optional;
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

    BackupEntry withDamage(@Nullable Damage newDamage) {
        return new BackupEntry(id, parameters, start, end, result, endReason, newDamage);
    }
}
