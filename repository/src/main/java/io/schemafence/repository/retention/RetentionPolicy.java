package io.schemafence.repository.retention;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.CatalogState;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAdjusters;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Which backups to keep. It applies to each selection of tables separately, and only restorable backups fill its
 * counts. It reads no clock, so an outage of any length expires nothing.
 *
 * @param last the number of newest backups to keep; the newest is kept even if this is 0
 * @param hourly the number of hours, among those that have a backup, whose newest backup is kept
 * @param daily the same for days
 * @param weekly the same for weeks, which start on Monday
 * @param monthly the same for months
 * @param zone the time zone of those periods
 */
public record RetentionPolicy(int last, int hourly, int daily, int weekly, int monthly, ZoneId zone) {
    /** Failed backups hold no data. This many are kept for diagnosis, while an older restorable backup is. */
    private static final int MAX_FAILED_COUNT = 100;

    public RetentionPolicy {
        if (IntStream.of(last, hourly, daily, weekly, monthly).anyMatch(count -> count < 0)) {
            throw new IllegalArgumentException("last, hourly, daily, weekly and monthly must not be negative, but are "
                    + List.of(last, hourly, daily, weekly, monthly));
        }
    }

    /** Returns whether every count is 0. Such a policy keeps every backup. */
    public boolean isUnlimited() {
        return IntStream.of(last, hourly, daily, weekly, monthly).allMatch(count -> count == 0);
    }

    /** Returns the backups that this policy does not keep, oldest first. Running and held backups are always kept. */
    public List<BackupId> selectExpired(CatalogState state) {
        if (isUnlimited()) {
            return List.of();
        }
        Set<BackupId> keptIds = new HashSet<>(state.holds());
        state.backups().values().stream()
                .sorted(Comparator.comparingLong(backup -> -backup.start().position()))
                .collect(Collectors.groupingBy(backup -> backup.parameters().selection()))
                .values()
                .forEach(newestFirst -> selectKept(newestFirst).forEach(backup -> keptIds.add(backup.id())));
        return state.backups().values().stream()
                .filter(backup -> !backup.isRunning() && !keptIds.contains(backup.id()))
                .map(BackupEntry::id)
                .toList();
    }

    private List<BackupEntry> selectKept(List<BackupEntry> newestFirst) {
        List<BackupEntry> kept = applyCounts(
                newestFirst.stream().filter(BackupEntry::isRestorable).toList());
        // Other committed backups are kept where they would be if they were restorable, without displacing one that is.
        applyCounts(newestFirst.stream().filter(BackupEntry::isCommitted).toList()).stream()
                .filter(backup -> !backup.isRestorable())
                .forEach(kept::add);
        // One that is newer than every restorable backup may hold the only copy of some node's data.
        newestFirst.stream()
                .takeWhile(backup -> !backup.isRestorable())
                .filter(BackupEntry::isCommitted)
                .forEach(kept::add);
        long oldestPosition = kept.stream()
                .mapToLong(backup -> backup.start().position())
                .min()
                .orElse(0);
        newestFirst.stream()
                .filter(backup -> backup.getStatus() == BackupStatus.FAILED
                        && backup.start().position() > oldestPosition)
                .limit(MAX_FAILED_COUNT)
                .forEach(kept::add);
        return kept;
    }

    private List<BackupEntry> applyCounts(List<BackupEntry> newestFirst) {
        List<BackupEntry> kept =
                new ArrayList<>(newestFirst.subList(0, Math.min(Math.max(last, 1), newestFirst.size())));
        kept.addAll(selectNewestPerPeriod(newestFirst, hourly, time -> time.truncatedTo(ChronoUnit.HOURS)));
        kept.addAll(selectNewestPerPeriod(newestFirst, daily, LocalDate::from));
        kept.addAll(selectNewestPerPeriod(
                newestFirst,
                weekly,
                time -> time.toLocalDate().with(TemporalAdjusters.previousOrSame(DayOfWeek.MONDAY))));
        kept.addAll(selectNewestPerPeriod(newestFirst, monthly, YearMonth::from));
        return kept;
    }

    private Collection<BackupEntry> selectNewestPerPeriod(
            List<BackupEntry> newestFirst, int periodCount, Function<ZonedDateTime, Object> toPeriod) {
        Map<Object, BackupEntry> newestByPeriod = new HashMap<>();
        for (BackupEntry backup : newestFirst) {
            if (newestByPeriod.size() < periodCount) {
                newestByPeriod.putIfAbsent(toPeriod.apply(backup.start().time().atZone(zone)), backup);
            }
        }
        return newestByPeriod.values();
    }
}
