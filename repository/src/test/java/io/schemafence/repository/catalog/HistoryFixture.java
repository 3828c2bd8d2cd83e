package io.schemafence.repository.catalog;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;

/** Builds a catalog of backups, one an hour. */
public final class HistoryFixture {
    private final CatalogFixture fixture = new CatalogFixture();
    private final Random random = new Random(1);
    private boolean rolesIncomplete;
    private Optional<RootManifest> root = Optional.empty();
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

    public ObjectStore getStore() {
        return fixture.getStore();
    }

    /** Adds a point of all tables, in a new series that pins {@code backupIds}. */
    public BackupId addPoint(BackupId... backupIds) {
        SessionId seriesId = SessionId.generate(time, random);
        appendEvent(new PointEvents.SeriesOpened(
                seriesId, TableSelection.ALL, new Pins(List.of(backupIds), List.of(), List.of())));
        BackupId id = BackupId.generatePoint(seriesId, time, random);
        RecordHeader header = new RecordHeader(getState().position(), time, "tester");
        BackupParameters parameters =
                new BackupParameters(TableSelection.ALL, false, Duration.ofSeconds(12), null, new Epoch(7));
        new RecoveryPoints(getStore())
                .writePoint(
                        seriesId,
                        new BackupEntry(id, parameters, header, header, createResult(seriesId, Map.of()), null, null));
        time = time.plusSeconds(30);
        return id;
    }

    /** Records a completed restore of all tables of {@code backupId} into the owner. */
    public void addRestore(BackupId backupId) {
        endRestore(startRestore(backupId), null);
    }

    /** Records the start of such a restore. */
    public RestoreId startRestore(BackupId backupId) {
        RestoreId id = RestoreId.generate(time, random);
        RestoreProgress progress = RestoreProgress.createInitial(List.of(), List.of());
        appendEvent(new RestoreEvents.RestoreStarted(
                id,
                backupId,
                CatalogFixture.CLUSTER,
                CatalogFixture.MANAGER,
                ByteString.copyFromUtf8("plan"),
                new RestoreScope(1, 0, 0, List.of(), true),
                progress));
        return id;
    }

    public void endRestore(RestoreId id, Reason failure) {
        appendEvent(new RestoreEvents.RestoreEnded(
                id, CatalogFixture.MANAGER, failure, RestoreProgress.createInitial(List.of(), List.of()), true));
    }

    /** Sets whether the following backups lack roles. */
    public void setRolesIncomplete(boolean rolesIncomplete) {
        this.rolesIncomplete = rolesIncomplete;
    }

    /** Makes the following backups and points store {@code manifest}. */
    public void setRoot(RootManifest manifest) {
        root = Optional.of(manifest);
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

    private BackupResult createResult(WriterId writerId, Map<String, ReasonCode> unrestorable) {
        return new BackupResult(
                root.map(manifest -> RootManifests.write(getStore(), writerId, manifest))
                        .orElseGet(() -> BlobReference.newBuilder()
                                .setKey(ObjectKeys.createBackupKey(writerId, "root"))
                                .build()),
                unrestorable.isEmpty() ? BackupStatus.RESTORABLE : BackupStatus.INCOMPLETE,
                new Epoch(7),
                Coverage.ALL,
                List.of(),
                100,
                10,
                0,
                new UnrestorableTables(unrestorable),
                rolesIncomplete,
                losses);
    }

    private BackupId addBackup(
            String actor, TableSelection selection, ScheduleSlot slot, Map<String, ReasonCode> unrestorable) {
        BackupEvents.BackupStarted start = fixture.createStart(selection, CatalogFixture.CLUSTER, slot);
        catalog.append(actor, start);
        BackupResult result = createResult(start.id(), unrestorable);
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
