package io.schemafence.repository.retention;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.RetentionPolicy;
import io.schemafence.repository.catalog.UnrestorableTables;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAdjusters;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Applies a policy's counts to one series of backups, for each table separately. */
final class SeriesRetention {
    /** Failed backups hold no data. This many are kept for diagnosis, while an older committed backup is. */
    private static final int MAX_FAILED_COUNT = 100;

    /** A backup that fills a table's counts, and whether the table is restorable from it. */
    private record CountedBackup(BackupEntry backup, boolean restorable) {}

    private final RetentionPolicy policy;
    private final Set<BackupId> keptIds = new HashSet<>();

    private SeriesRetention(RetentionPolicy policy) {
        this.policy = policy;
    }

    /** Returns those of the ended backups {@code newestFirst} that {@code policy} keeps. */
    static Set<BackupId> selectKept(RetentionPolicy policy, List<BackupEntry> newestFirst) {
        SeriesRetention retention = new SeriesRetention(policy);
        List<BackupEntry> committed =
                newestFirst.stream().filter(BackupEntry::isCommitted).toList();
        retention.keepRestorable(
                committed.stream().filter(BackupEntry::hasRestorableTables).toList());
        retention.keepUnrestorable(committed);
        retention.keepFailed(newestFirst);
        return retention.keptIds;
    }

    /**
     * A backup that lacks a table for a transient reason does not fill that table's counts, so an outage expires nothing.
     * With a permanent reason it does, or one table would keep the other tables' old data for ever. The caller
     * keeps each table's newest restorable backup, which can be in another series.
     */
    private void keepRestorable(List<BackupEntry> backups) {
        List<UnrestorableTables> exceptions =
                backups.stream().map(BackupEntry::getUnrestorableTables).toList();
        Set<String> globs = new HashSet<>(Set.of(TableSet.ALL_TABLES));
        exceptions.forEach(tables -> globs.addAll(tables.getGlobs()));
        for (String glob : globs) {
            List<CountedBackup> counted = new ArrayList<>();
            for (int index = 0; index < backups.size(); index++) {
                Optional<ReasonCode> reason = exceptions.get(index).findReason(glob);
                if (reason.filter(ReasonCode::isTransient).isEmpty()) {
                    counted.add(new CountedBackup(backups.get(index), reason.isEmpty()));
                }
            }
            applyCounts(counted);
        }
    }

    /**
     * Keeps backups where they would be kept if they were restorable. Those of a current outage all stay, since each may
     * hold the only copy of some node's data.
     */
    private void keepUnrestorable(List<BackupEntry> committed) {
        applyCounts(committed.stream()
                .map(backup -> new CountedBackup(backup, true))
                .toList());
        keepAll(committed.stream()
                .takeWhile(backup -> !backup.hasRestorableTables())
                .filter(backup -> backup.getUnrestorableTables().hasTransientReason()));
    }

    private void keepFailed(List<BackupEntry> backups) {
        long oldestPosition = backups.stream()
                .filter(backup -> keptIds.contains(backup.id()))
                .mapToLong(backup -> backup.start().position())
                .min()
                .orElse(0);
        keepAll(backups.stream()
                .filter(backup -> !backup.isCommitted() && backup.start().position() > oldestPosition)
                .limit(MAX_FAILED_COUNT));
    }

    private void applyCounts(List<CountedBackup> counted) {

        keepAll(counted.stream().limit(Math.max(1, policy.last())).map(CountedBackup::backup));
        keepNewestPerPeriod(counted, policy.hourly(), time -> time.truncatedTo(ChronoUnit.HOURS));
        keepNewestPerPeriod(counted, policy.daily(), LocalDate::from);
        keepNewestPerPeriod(
                counted,
                policy.weekly(),
                time -> time.toLocalDate().with(TemporalAdjusters.previousOrSame(DayOfWeek.MONDAY)));
        keepNewestPerPeriod(counted, policy.monthly(), YearMonth::from);
    }

    private void keepNewestPerPeriod(
            List<CountedBackup> counted, int periodCount, Function<ZonedDateTime, Object> toPeriod) {
        Set<Object> periods = new HashSet<>();
        Set<Object> filledPeriods = new HashSet<>();
        for (int index = 0; index < counted.size() && filledPeriods.size() < periodCount; index++) {
            CountedBackup entry = counted.get(index);
            Object period = toPeriod.apply(entry.backup().start().time().atZone(policy.zone()));
            if (periods.size() < periodCount) {
                periods.add(period);
            }
            if (entry.restorable() && periods.contains(period) && filledPeriods.add(period)) {
                keptIds.add(entry.backup().id());
            }
        }
    }

    private void keepAll(Stream<BackupEntry> backups) {
        backups.forEach(backup -> keptIds.add(backup.id()));
    }
}
