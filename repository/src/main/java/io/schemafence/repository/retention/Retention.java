package io.schemafence.repository.retention;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ManagerPolicy;
import io.schemafence.repository.catalog.RetentionPolicy;
import io.schemafence.repository.catalog.ScheduleSlot;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides, from one catalog state alone, which backups retention expires. */
public final class Retention {
    private final BackupHistory history;
    private final Map<String, TableSelection> scheduledSelections;
    private final Map<TableSelection, List<BackupEntry>> seriesBySelection;

    /** The schedules that only a former owner has. Its policy keeps their backups. */
    private final Set<String> inheritedScheduleNames = new HashSet<>();

    private Retention(CatalogState state) {
        history = new BackupHistory(state);
        scheduledSelections = history.getScheduledSelections();
        state.managerPolicies().values().forEach(policy -> inheritedScheduleNames.addAll(policy.scheduleNames()));
        inheritedScheduleNames.removeAll(history.getScheduleNames());
        seriesBySelection = Lists.reverse(state.listBackups()).stream()
                .filter(Retention::isSubjectToPolicy)
                .collect(Collectors.groupingBy(backup -> backup.parameters().selection()));
    }

    /**
     * Returns the backups that {@code policy} and every manager's policy in {@code state} expire, oldest first. Running and
     * held backups, safety backups and each table's newest restorable backup are always kept.
     */
    public static List<BackupId> selectExpired(CatalogState state, RetentionPolicy policy) {
        Set<RetentionPolicy> policies = new HashSet<>(Set.of(policy));
        for (ManagerPolicy manager : state.managerPolicies().values()) {
            if (manager.retention() == null) {
                return List.of();
            }
            policies.add(manager.retention());
        }
        if (policies.stream().anyMatch(RetentionPolicy::isUnlimited)) {
            return List.of();
        }
        Retention retention = new Retention(state);
        Set<BackupId> keptIds = new HashSet<>(state.holds());
        retention.history.listNewestOfEachTable().forEach(backup -> keptIds.add(backup.id()));
        retention.history.listLastBeforeAnyLoss().forEach(backup -> keptIds.add(backup.id()));
        retention.history.listBeforeUnfinishedRestores().forEach(backup -> keptIds.add(backup.id()));

        for (List<BackupEntry> series : retention.seriesBySelection.values()) {
            policies.forEach(each -> keptIds.addAll(retention.selectKept(each, series)));
        }
        // The backups of a cluster that has not restored yet displace none of the former owner's.
        long adoptionPosition = retention.history.getPendingAdoptionPosition();
        return state.listBackups().stream()
                .filter(backup -> backup.start().position() >= adoptionPosition)
                .filter(backup -> isSubjectToPolicy(backup) && !keptIds.contains(backup.id()))
                .map(BackupEntry::id)
                .toList();
    }

    private static boolean isSubjectToPolicy(BackupEntry backup) {
        return !backup.isRunning() && !(backup.isCommitted() && backup.isSafetyBackup());
    }

    /** If no schedule has the selection any more, its scheduled backups age as if each successor had continued the series. */
    private Set<BackupId> selectKept(RetentionPolicy policy, List<BackupEntry> series) {
        Set<BackupId> keptIds = SeriesRetention.selectKept(policy, series);
        series.stream().filter(BackupEntry::isRestorable).findFirst().ifPresent(backup -> keptIds.add(backup.id()));
        List<BackupEntry> scheduled = series.stream()
                .filter(backup -> backup.parameters().slot() != null
                        && !inheritedScheduleNames.contains(
                                backup.parameters().slot().scheduleName()))
                .toList();
        if (scheduled.isEmpty()
                || scheduledSelections.containsValue(series.get(0).parameters().selection())) {
            return keptIds;
        }
        List<Set<BackupId>> keptBySuccessor =
                listSuccessors(requireNonNull(scheduled.get(0).parameters().slot())).stream()
                        .map(name -> SeriesRetention.selectKept(policy, continueSeries(series, name)))
                        .toList();
        scheduled.stream()
                .map(BackupEntry::id)
                .filter(id ->
                        !keptBySuccessor.isEmpty() && keptBySuccessor.stream().noneMatch(ids -> ids.contains(id)))
                .forEach(keptIds::remove);
        return keptIds;
    }

    /** Returns the slot's own schedule, or all schedules if that one was removed or renamed. */
    private Set<String> listSuccessors(ScheduleSlot slot) {
        Set<String> names = history.getScheduleNames();
        return names.contains(slot.scheduleName()) ? Set.of(slot.scheduleName()) : names;
    }

    private List<BackupEntry> continueSeries(List<BackupEntry> series, String scheduleName) {
        Stream<BackupEntry> newer = Stream.ofNullable(scheduledSelections.get(scheduleName))
                .flatMap(selection -> seriesBySelection.getOrDefault(selection, List.of()).stream())
                .filter(backup ->
                        backup.start().position() > series.get(0).start().position());
        return Stream.concat(newer, series.stream()).toList();
    }
}
