package io.schemafence.manager.schedule;

import io.schemafence.manager.backup.BackupLifecycle;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RecordHeader;
import io.schemafence.repository.catalog.ScheduleSlot;
import io.schemafence.repository.catalog.SlotState;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** Decides from the catalog alone whether a schedule needs a backup, so that every manager decides alike. */
final class SlotSelection {
    private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(5);
    /** The delay doubles up to about 10 minutes. */
    private static final int MAX_RETRY_DOUBLING_COUNT = 7;

    private SlotSelection() {}

    /** Returns the slot that contains {@code now} if it needs a backup. Earlier slots that got none are skipped. */
    static Optional<ScheduleSlot> findDueSlot(BackupSchedule schedule, CatalogState state, Instant now) {
        return schedule.findSlotStart(now)
                .map(time -> new ScheduleSlot(schedule.name(), time))
                .filter(state::isSlotAvailable)
                .filter(slot -> {
                    SlotState last = state.slots().get(schedule.name());
                    return last == null || !last.time().equals(slot.time()) || isRetryDue(last, state, now);
                });
    }

    /** An operator who cancels a backup does not expect it to start again before the next slot. */
    private static boolean isRetryDue(SlotState last, CatalogState state, Instant now) {
        Optional<BackupEntry> attempt = state.findBackup(last.backupId());
        if (attempt.flatMap(BackupEntry::findReason)
                .filter(reason -> reason.code().equals(BackupLifecycle.CANCELLED))
                .isPresent()) {
            return false;
        }
        Instant endTime = attempt.map(BackupEntry::end).map(RecordHeader::time).orElse(last.time());
        Duration delay =
                FIRST_RETRY_DELAY.multipliedBy(1L << Math.min(last.attemptCount() - 1, MAX_RETRY_DOUBLING_COUNT));
        return !now.isBefore(endTime.plus(delay));
    }
}
