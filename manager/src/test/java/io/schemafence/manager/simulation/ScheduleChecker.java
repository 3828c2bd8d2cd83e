package io.schemafence.manager.simulation;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Lists;
import io.schemafence.manager.backup.BackupRequest;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogEvent;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.repository.catalog.ScheduleSlot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Checks schedules and retention from the catalog's records and the true state of the tables, without the product's rules. */
final class ScheduleChecker {
    private record Request(
            ScheduleSlot slot, TableSelection selection, List<String> intactTables, boolean allTablesIntact) {}

    private final Environment environment;
    private final Catalog catalog;
    private final int keptCount;
    private final Map<BackupId, Request> requests = new HashMap<>();
    private final List<BackupId> listedNewestFirst = new ArrayList<>();

    /** The backups that were committed with a schema and enough replicas. */
    private final Set<BackupId> usableBackups = new HashSet<>();

    private final Set<ScheduleSlot> filledSlots = new HashSet<>();
    private long position;

    /** {@code keptCount} is the highest {@code last} among the managers' policies. */
    ScheduleChecker(Environment environment, int keptCount) {
        this.environment = environment;
        this.keptCount = keptCount;
        catalog = environment.checker.openCatalog();
    }

    void recordRequest(BackupId id, BackupRequest request, List<String> intactTables, boolean allTablesIntact) {
        requests.put(id, new Request(request.slot(), request.selection(), intactTables, allTablesIntact));
    }

    int getFilledSlotCount() {
        return filledSlots.size();
    }

    void checkNewRecords() {
        for (long lastPosition = catalog.read().position(); position < lastPosition; ) {
            CatalogEvent event = catalog.readRecord(++position).event();
            if (event instanceof BackupEvents.BackupStarted start) {
                ScheduleSlot slot = requests.get(start.id()).slot();
                verify(!filledSlots.contains(slot), "%s was retried without a transient reason", slot);
                listedNewestFirst.add(0, start.id());
            } else if (event instanceof BackupEvents.BackupCommitted commit
                    && commit.result().schemaEpoch() != null
                    && commit.result().coverage() != Coverage.INSUFFICIENT) {
                usableBackups.add(commit.id());
                filledSlots.add(requests.get(commit.id()).slot());
            } else if (event instanceof RetentionEvents.BackupsExpired expiry) {
                checkExpiry(expiry.ids());
            }
        }
    }

    /** Checks that every listed backup is needed. It holds once the last slots have had no fault. */
    void checkNothingIsOverdue(TableSelection scheduledSelection) {
        Set<BackupId> needed = findNewestOfEachTable();
        needed.addAll(streamUsable().limit(keptCount).toList());
        streamUsable()
                .filter(id -> requests.get(id).allTablesIntact()
                        && requests.get(id).selection().equals(scheduledSelection))
                .findFirst()
                .ifPresent(needed::add);
        List<BackupId> overdue = catalog.read().listBackups().stream()
                .filter(BackupEntry::isCommitted)
                .map(BackupEntry::id)
                .filter(id -> !needed.contains(id))
                .toList();
        verify(
                overdue.isEmpty(),
                "retention did not expire %s",
                Lists.transform(overdue, catalog.getCachedState()::getBackup));
        if (needed.size() > keptCount) {
            environment.incrementCount("backup kept for one table");
        }
    }

    private void checkExpiry(List<BackupId> ids) {
        verify(Collections.disjoint(ids, findNewestOfEachTable()), "%s includes the last good backup of a table", ids);
        verify(
                streamUsable().limit(keptCount).noneMatch(ids::contains),
                "%s includes a backup that a manager's policy keeps",
                ids);
        listedNewestFirst.removeAll(ids);
    }

    private Set<BackupId> findNewestOfEachTable() {
        Map<String, BackupId> newestByTable = new HashMap<>();
        streamUsable()
                .forEach(id -> requests.get(id).intactTables().forEach(table -> newestByTable.putIfAbsent(table, id)));
        return new HashSet<>(newestByTable.values());
    }

    private Stream<BackupId> streamUsable() {
        return listedNewestFirst.stream().filter(usableBackups::contains);
    }
}
