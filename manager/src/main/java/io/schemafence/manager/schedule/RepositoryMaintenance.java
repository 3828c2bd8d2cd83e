package io.schemafence.manager.schedule;

import io.schemafence.manager.cluster.ClusterOwnership;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RecordHeader;
import io.schemafence.repository.cleanup.Cleanup;
import io.schemafence.repository.cleanup.CleanupOptions;
import io.schemafence.repository.cleanup.CleanupReport;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the retention policy and runs cleanup whenever the catalog shows work for them. The manager that ended the
 * newest backup starts at once, and the others only if the work remains, which is how an interrupted cleanup is finished.
 * A manager without schedules expires nothing, and cleans up only after an upload session.
 */
public final class RepositoryMaintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(RepositoryMaintenance.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int STANDBY_POLL_COUNT = 20;

    private final Catalog catalog;
    private final Cleanup cleanup;
    private final ClusterOwnership ownership;
    private final RetentionService retention;
    private final boolean hasSchedules;
    private final String managerId;
    private int duePollCount;
    private long examinedPosition = -1;
    private boolean due;

    public RepositoryMaintenance(
            Catalog catalog,
            Cleanup cleanup,
            ClusterOwnership ownership,
            RetentionService retention,
            boolean hasSchedules,
            String managerId) {
        this.hasSchedules = hasSchedules;
        this.catalog = catalog;
        this.cleanup = cleanup;
        this.ownership = ownership;
        this.retention = retention;
        this.managerId = managerId;
    }

    /** Does the work that is due, and returns the delay after which to call this again. */
    public Duration runDueMaintenance() throws InterruptedException {
        CatalogState state = catalog.getCachedState();
        if (state.position() != examinedPosition) {
            due = isDue(state);
            examinedPosition = state.position();
        }
        duePollCount = due ? duePollCount + 1 : 0;
        if (duePollCount > (hasEndedNewestBackup(state) ? 0 : STANDBY_POLL_COUNT)) {
            // A cluster that only restores from the repository must not apply its own policy to it.
            if (ownership.ownsRepository(state)) {
                List<BackupId> expired = hasSchedules ? retention.applyPolicies(managerId, false) : List.of();
                CleanupReport report = cleanup.run(managerId, CleanupOptions.DEFAULT);
                LOGGER.info("Expired backups {}; {}", expired, report);
            }
            // A failure skips this, so that the next call repeats the work and the failures are consecutive. Work that
            // changed nothing, as while a manager has not published its policy, is repeated only after a delay.
            duePollCount = catalog.getCachedState().position() == state.position() ? -STANDBY_POLL_COUNT : 0;
        }
        return POLL_INTERVAL;
    }

    private boolean isDue(CatalogState state) {
        Set<WriterId> writers = state.getWritersAwaitingCleanup();
        return !state.schedulePaused()
                && (hasSchedules
                        ? !writers.isEmpty() || retention.isExpiryDue(state)
                        : writers.stream().anyMatch(SessionId.class::isInstance));
    }

    private boolean hasEndedNewestBackup(CatalogState state) {
        return state.backups().values().stream()
                .flatMap(backup -> Stream.ofNullable(backup.end()))
                .max(Comparator.comparingLong(RecordHeader::position))
                .filter(end -> end.actor().equals(managerId))
                .isPresent();
    }
}
