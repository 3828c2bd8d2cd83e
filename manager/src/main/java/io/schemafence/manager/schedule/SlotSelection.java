package io.schemafence.manager.schedule;

import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RecordHeader;
import io.schemafence.repository.catalog.ScheduleSlot;
import io.schemafence.repository.catalog.SlotState;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** Decides from the catalog whether one schedule needs a backup, and for which slot. */
final class SlotSelection {
    private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(5);
    /** The delay doubles up to about 10 minutes. */
    private static final int MAX_RETRY_DOUBLING_COUNT = 7;

    private final BackupSchedule schedule;
    private Instant lastSlotTime = Instant.MIN;
    private Instant lastSlotObservedAt = Instant.MIN;

    SlotSelection(BackupSchedule schedule) {
        this.schedule = schedule;
    }

    BackupSchedule getSchedule() {
        return schedule;
    }

    /** Returns the slot that contains {@code now} if it needs a backup. Earlier slots that got none are skipped. */
    Optional<ScheduleSlot> findDueSlot(CatalogState state, Instant now) {
        SlotState last = state.slots().get(schedule.name());
        return schedule.findSlotStart(now)
                .map(time ->
                        last != null && last.time().isAfter(time) ? followFutureSlot(last.time(), time, now) : time)
                .map(time -> last != null && last.time().equals(time) && isOfFormerOwner(last, state)
                        ? time.plusMillis(1)
                        : time)
                .filter(time -> last == null || !last.time().equals(time) || isRetryDue(last, state, now))
                .map(time -> new ScheduleSlot(schedule.name(), time))
                .filter(state::isSlotAvailable);
    }

    /**
     * A manager whose clock was ahead has claimed a future slot, and the catalog accepts no earlier one. Once that slot
     * has been the newest for longer than a slot lasts, the millisecond after it serves as the next.
     */
    private Instant followFutureSlot(Instant futureTime, Instant currentSlotStart, Instant now) {
        if (!futureTime.equals(lastSlotTime) || now.isBefore(lastSlotObservedAt)) {
            lastSlotTime = futureTime;
            lastSlotObservedAt = now;
        }
        Duration slotLength = Duration.between(
                currentSlotStart, schedule.findNextSlotStart(now).orElseThrow());
        return now.isAfter(lastSlotObservedAt.plus(slotLength).plus(FIRST_RETRY_DELAY))
                ? futureTime.plusMillis(1)
                : futureTime;
    }

    /** That backup has saved nothing of this cluster, whose log starts only after its own first backup. */
    private static boolean isOfFormerOwner(SlotState last, CatalogState state) {
        return state.findBackup(last.backupId())
                .filter(backup -> backup.isCommitted() && state.precedesOwner(backup))
                .isPresent();
    }

    /** A backup that failed for a permanent reason, such as a cancellation, is not started again before the next slot. */
    private static boolean isRetryDue(SlotState last, CatalogState state, Instant now) {
        Optional<BackupEntry> attempt = state.findBackup(last.backupId());
        if (attempt.filter(backup -> !backup.isCommitted())
                .flatMap(BackupEntry::findReason)
                .filter(reason -> !reason.code().isTransient())
                .isPresent()) {
            return false;
        }
        Instant endTime = attempt.map(BackupEntry::end).map(RecordHeader::time).orElse(last.time());
        Duration delay =
                FIRST_RETRY_DELAY.multipliedBy(1L << Math.min(last.attemptCount() - 1, MAX_RETRY_DOUBLING_COUNT));
        return !now.isBefore(endTime.plus(delay));
    }
}
