package io.schemafence.manager.schedule;

import io.schemafence.manager.backup.BackupRequest;
import io.schemafence.manager.backup.BackupStarter;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.catalog.ScheduleSlot;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts scheduled backups. Every manager tries; the catalog accepts one start record at a time for each slot. */
public final class BackupScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupScheduler.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final List<SlotSelection> selections;
    private final Catalog catalog;
    private final BackupStarter backups;
    private final Clock clock;

    public BackupScheduler(List<BackupSchedule> schedules, Catalog catalog, BackupStarter backups, Clock clock) {
        selections = schedules.stream().map(SlotSelection::new).toList();
        this.catalog = catalog;
        this.backups = backups;
        this.clock = clock;
    }

    /** Starts the backups that are due, and returns the delay after which to call this again. */
    public Duration startDueBackups() throws InterruptedException {
        Instant now = clock.instant();
        for (SlotSelection selection : selections) {
            Optional<ScheduleSlot> slot = selection.findDueSlot(catalog.getCachedState(), now);
            if (slot.isPresent()) {
                startBackup(selection.getSchedule(), slot.get());
            }
        }
        Instant nextPollTime = selections.stream()
                .flatMap(selection -> selection.getSchedule().findNextSlotStart(now).stream())
                .reduce(now.plus(POLL_INTERVAL), BinaryOperator.minBy(Comparator.naturalOrder()));
        return Duration.between(clock.instant(), nextPollTime);
    }

    private void startBackup(BackupSchedule schedule, ScheduleSlot slot) throws InterruptedException {
        try {
            BackupId id = BackupId.generate();
            backups.startBackup(
                    new BackupRequest("schedule " + schedule.name(), schedule.selection(), false, id, slot));
            LOGGER.info("Started backup {} for slot {} of schedule {}", id, slot.time(), schedule.name());
        } catch (CatalogRefusalException e) {
            if (e.getRefusal() != Refusal.SLOT_UNAVAILABLE) {
                throw e;
            }
        }
    }
}
