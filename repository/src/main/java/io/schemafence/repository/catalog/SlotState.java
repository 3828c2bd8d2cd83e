package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSet;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest slot for which a schedule has started a backup.
 *
 * @param backupId the slot's latest attempt
 * @param satisfied whether that attempt was committed and needs no retry
 */
public record SlotState(Instant time, BackupId backupId, int attemptCount, boolean satisfied) {
    /**
     * Returns whether the slot of a committed backup needs no retry. A retry is for transient reasons only, and not for a
     * table that the schedule's previous slot lacked too, unless no table is restorable.
     */
    static boolean isSatisfiedBy(BackupEntry backup, List<BackupEntry> oldestFirst) {
        ScheduleSlot slot = backup.parameters().slot();
        if (slot == null
                || backup.damage() != null
                || backup.requireResult().unrestorableTables().isEmpty()) {
            return backup.isRestorable();
        }
        UnrestorableTables lasting = oldestFirst.stream()
                .filter(other ->
                        other.isCommitted() && isEarlierSlot(other.parameters().slot(), slot))
                .reduce((older, newer) -> newer)
                .map(previous -> previous.requireResult().unrestorableTables())
                .filter(tables -> !tables.getGlobs().contains(TableSet.ALL_TABLES))
                .orElse(UnrestorableTables.NONE);
        return backup.getUnrestorableTables().reasonsByGlob().entrySet().stream()
                .allMatch(entry -> !entry.getValue().isTransient()
                        || lasting.findReason(entry.getKey()).isPresent());
    }

    private static boolean isEarlierSlot(@Nullable ScheduleSlot other, ScheduleSlot slot) {
        return other != null
                && other.scheduleName().equals(slot.scheduleName())
                && other.time().isBefore(slot.time());
    }
}
