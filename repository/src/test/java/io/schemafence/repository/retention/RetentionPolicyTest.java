package io.schemafence.repository.retention;

import static io.schemafence.protocol.selection.TableSelection.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogFixture;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.repository.catalog.RetentionPolicy;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RetentionPolicyTest {
    private static final TableSelection ONE_TABLE = new TableSelection(List.of("shop.orders"), List.of());

    @Test
    void keepsTheNewestBackupOfEachPeriodInThePolicysZone() {
        CatalogFixture fixture = new CatalogFixture();
        Stream.of(
                        "2026-11-15T12:00:00Z",
                        "2026-12-30T12:00:00Z",
                        "2027-01-01T04:00:00Z",
                        "2027-01-03T12:00:00Z",
                        "2027-01-05T12:00:00Z",
                        "2027-01-08T04:00:00Z",
                        "2027-01-08T06:00:00Z",
                        "2027-01-08T07:10:00Z",
                        "2027-01-08T07:20:00Z",
                        "2027-01-08T08:00:00Z")
                .forEach(time -> addBackup(fixture, Instant.parse(time), ALL, BackupStatus.RESTORABLE));
        RetentionPolicy policy = new RetentionPolicy(0, 2, 2, 2, 2, ZoneId.of("America/New_York"));
        Expiry expiry = new Expiry(fixture.getCatalog());

        List<BackupId> planned = expiry.applyPolicy("tester", policy, true);
        assertThat(expiry.applyPolicy("tester", policy, false)).isEqualTo(planned);
        assertThat(fixture.getCatalog().read().listBackups())
                .extracting(backup -> backup.start().time().toString())
                .containsExactly(
                        "2027-01-01T04:00:00Z",
                        "2027-01-03T12:00:00Z",
                        "2027-01-08T04:00:00Z",
                        "2027-01-08T07:20:00Z",
                        "2027-01-08T08:00:00Z");
    }

    @Property(seed = "5", tries = 60)
    void keepsHeldBackupsAndTheNewestRestorableOfEachSelection(@ForAll long seed) {
        Random random = new Random(seed);
        CatalogFixture fixture = new CatalogFixture();
        List<BackupStatus> statuses = List.of(
                BackupStatus.RESTORABLE,
                BackupStatus.DATA_ONLY,
                BackupStatus.INCOMPLETE,
                BackupStatus.FAILED,
                BackupStatus.RUNNING);
        for (int index = 0; index < 20; index++) {
            // The clocks of managers disagree by up to 100 days.
            BackupId id = addBackup(
                    fixture,
                    Instant.ofEpochSecond(random.nextInt(8_640_000)),
                    random.nextBoolean() ? ALL : ONE_TABLE,
                    statuses.get(random.nextInt(statuses.size())));
            fixture.append(new RetentionEvents.HoldChanged(id, random.nextInt(10) == 0));
        }
        CatalogState before = fixture.getCatalog().read();
        RetentionPolicy policy = new RetentionPolicy(
                random.nextInt(3),
                random.nextInt(3),
                random.nextInt(3),
                random.nextInt(2),
                random.nextInt(2),
                ZoneOffset.UTC);
        new Expiry(fixture.getCatalog()).applyPolicy("tester", policy, false);

        CatalogState after = fixture.getCatalog().read();
        assertThat(after.backups().keySet()).containsAll(before.holds());
        assertThat(after.findNewestRestorable(ALL)).isEqualTo(before.findNewestRestorable(ALL));
        assertThat(after.findNewestRestorable(ONE_TABLE)).isEqualTo(before.findNewestRestorable(ONE_TABLE));
    }

    private static BackupId addBackup(
            CatalogFixture fixture, Instant time, TableSelection selection, BackupStatus status) {
        BackupEvents.BackupStarted start = fixture.createStart(selection, CatalogFixture.CLUSTER, null);
        new Catalog(fixture.getStore(), Clock.fixed(time, ZoneOffset.UTC), Runnable::run).append("tester", start);
        if (status == BackupStatus.FAILED) {
            fixture.append(new BackupEvents.BackupAborted(start.id(), null, CatalogFixture.REASON, List.of()));
        } else if (status != BackupStatus.RUNNING) {
            fixture.append(CatalogFixture.createCommit(start.id(), status, List.of()));
        }
        return start.id();
    }
}
