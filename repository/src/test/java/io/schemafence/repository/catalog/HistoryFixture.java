package io.schemafence.repository.catalog;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.store.ObjectKeys;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;

/** Builds a catalog of backups, one an hour. */
public final class HistoryFixture {
    private final CatalogFixture fixture = new CatalogFixture();
    private DataLosses losses = DataLosses.NONE;
    private Instant time = Instant.parse("2027-01-01T00:00:00Z");
    private final Catalog catalog =
            new Catalog(fixture.getStore(), ((InstantSource) () -> time).withZone(ZoneOffset.UTC), Runnable::run);

    public CatalogState getState() {
        return catalog.read();
    }

    public void appendEvent(CatalogEvent event) {
        catalog.append("tester", event);
    }

    /** Sets what the following backups report. */
    public void setLosses(DataLosses losses) {
        this.losses = losses;
    }

    /** Adds a backup of all tables by the schedule {@code hourly}. */
    public BackupId addHourly(Map<String, ReasonCode> unrestorable) {
        return addBackup("schedule", TableSelection.ALL, new ScheduleSlot("hourly", time), unrestorable);
    }

    public BackupId addScheduled(String schedule, TableSelection selection) {
        return addBackup("schedule", selection, new ScheduleSlot(schedule, time), Map.of());
    }

    public BackupId addManual(String actor, TableSelection selection) {
        return addBackup(actor, selection, null, Map.of());
    }

    private BackupId addBackup(
            String actor, TableSelection selection, ScheduleSlot slot, Map<String, ReasonCode> unrestorable) {
        BackupEvents.BackupStarted start = fixture.createStart(selection, CatalogFixture.CLUSTER, slot);
        catalog.append(actor, start);
        BackupResult result = new BackupResult(
                BlobReference.newBuilder()
                        .setKey(ObjectKeys.createBackupKey(start.id(), "root"))
                        .build(),
                unrestorable.isEmpty() ? BackupStatus.RESTORABLE : BackupStatus.INCOMPLETE,
                new Epoch(7),
                Coverage.ALL,
                List.of(),
                100,
                10,
                0,
                new UnrestorableTables(unrestorable),
                false,
                losses);
        Reason reason = unrestorable.values().stream()
                .findFirst()
                .map(code -> new Reason(code, "injected"))
                .orElse(null);
        appendEvent(new BackupEvents.BackupCommitted(
                start.id(), CatalogFixture.MANAGER, result, reason, CatalogFixture.HOSTS));
        time = time.plus(Duration.ofHours(1));
        return start.id();
    }
}
