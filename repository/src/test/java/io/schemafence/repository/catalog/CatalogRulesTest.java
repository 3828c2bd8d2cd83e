package io.schemafence.repository.catalog;

import static io.schemafence.protocol.selection.TableSelection.ALL;
import static io.schemafence.repository.catalog.CatalogFixture.CLUSTER;
import static io.schemafence.repository.catalog.CatalogFixture.HOSTS;
import static io.schemafence.repository.catalog.CatalogFixture.MANAGER;
import static io.schemafence.repository.catalog.CatalogFixture.REASON;
import static io.schemafence.repository.catalog.CatalogFixture.createCommit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.store.ObjectKeys;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogRulesTest {
    private static final TableSelection ONE_TABLE = new TableSelection(List.of("shop.orders"), List.of());

    private final CatalogFixture fixture = new CatalogFixture();

    @Test
    void commitIsFinal() {
        BackupId id = fixture.takeBackup(ALL);
        assertRefused(new BackupEvents.BackupAborted(id, null, REASON, List.of()), Refusal.NOT_RUNNING);
        assertRefused(createCommit(id, BackupStatus.DATA_ONLY, List.of()), Refusal.NOT_RUNNING);
    }

    @Test
    void pinNeedsAListedBackup() {
        BackupId base = fixture.takeBackup(ALL);
        CatalogEvent start = fixture.createStart(ALL, CLUSTER, null);
        fixture.append(new RetentionEvents.BackupsExpired(List.of(base)));
        assertRefused(start, Refusal.NOT_FOUND);
        assertThatThrownBy(() -> fixture.startRestore(base)).hasMessageContaining("has expired");
    }

    @Test
    void pinNeedsARetainedUpload() {
        fixture.takeBackup(ALL, HOSTS.get(0));
        CatalogEvent start = fixture.createStart(ALL, CLUSTER, null);
        fixture.takeBackup(ALL);
        assertRefused(start, Refusal.INVALID_REFERENCE);
    }

    @Test
    void runningAndHeldBackupsDoNotExpire() {
        BackupId held = fixture.takeBackup(ALL);
        fixture.append(new RetentionEvents.HoldChanged(held, true));
        assertRefused(new RetentionEvents.BackupsExpired(List.of(held)), Refusal.HELD);
        assertRefused(new RetentionEvents.BackupsExpired(List.of(fixture.startBackup(ALL))), Refusal.STILL_RUNNING);
        fixture.append(new RetentionEvents.HoldChanged(held, false));
        assertThat(fixture.append(new RetentionEvents.BackupsExpired(List.of(held)))
                        .findBackup(held))
                .isEmpty();
    }

    @Test
    void takeoverFencesThePreviousManager() {
        BackupId id = fixture.startBackup(ALL);
        fixture.append(new ControlEvents.LeaseAcquired(id, "manager-2", 1));
        assertRefused(new ControlEvents.LeaseAcquired(id, "manager-3", 1), Refusal.LEASE_LOST);
        assertRefused(createCommit(id, BackupStatus.RESTORABLE, List.of()), Refusal.LEASE_LOST);
        assertRefused(new BackupEvents.BackupAborted(id, MANAGER, REASON, List.of()), Refusal.LEASE_LOST);
    }

    @Test
    void secondClusterWithTheSameNameIsRefusedUntilItAdopts() {
        BackupId last = fixture.takeBackup(ALL);
        BackupId running = fixture.startBackup(ALL);
        ClusterIdentity second = ClusterIdentity.ofFingerprints(CLUSTER.name(), List.of("disk-9"));
        assertThatThrownBy(() -> fixture.append(fixture.createStart(ALL, second, null)))
                .hasMessageContaining("repository adopt");

        assertThat(fixture.append(new OwnershipEvents.RepositoryAdopted(second)).holds())
                .containsExactly(last);
        assertRefused(createCommit(running, BackupStatus.RESTORABLE, List.of()), Refusal.NOT_RUNNING);
        assertRefused(fixture.createStart(ALL, CLUSTER, null), Refusal.FOREIGN_CLUSTER);
        BackupEvents.BackupStarted start = fixture.createStart(ALL, second, null);
        assertThat(fixture.append(start).getPinnedBackups(start.id())).isEmpty();
    }

    @Test
    void clusterKeepsItsIdentityWhileEveryNodeIsReplaced() {
        for (int index = 1; index < 5; index++) {
            ClusterIdentity cluster =
                    ClusterIdentity.ofFingerprints("production", List.of("disk-" + index, "disk-" + (index + 1)));
            assertThat(fixture.append(fixture.createStart(ALL, cluster, null)).acceptsCluster(cluster))
                    .isTrue();
        }
    }

    @Test
    void slotRunsOneBackupAtATimeUntilOneIsRestorable() {
        ScheduleSlot slot = new ScheduleSlot("hourly", Instant.EPOCH);
        ScheduleSlot nextSlot = new ScheduleSlot("hourly", Instant.ofEpochSecond(3_600));
        for (BackupStatus status : List.of(BackupStatus.DATA_ONLY, BackupStatus.RESTORABLE)) {
            BackupEvents.BackupStarted start = fixture.createStart(ALL, CLUSTER, slot);
            fixture.append(start);
            assertRefused(fixture.createStart(ALL, CLUSTER, slot), Refusal.SLOT_UNAVAILABLE);
            assertRefused(fixture.createStart(ALL, CLUSTER, nextSlot), Refusal.SLOT_UNAVAILABLE);
            fixture.append(createCommit(start.id(), status, List.of()));
        }
        assertRefused(fixture.createStart(ALL, CLUSTER, slot), Refusal.SLOT_UNAVAILABLE);
        assertThat(fixture.getCatalog().read().isSlotAvailable(nextSlot)).isTrue();
        assertThat(fixture.append(new ControlEvents.SchedulePauseChanged(true)).isSlotAvailable(nextSlot))
                .isFalse();
    }

    @Test
    void eachNodeReusesItsOwnNewestFiles() {
        HostId straggler = HOSTS.get(0);
        BackupId complete = fixture.takeBackup(ALL);
        BackupId withoutStraggler = fixture.takeBackup(ALL, straggler);
        BackupId oneTable = fixture.takeBackup(ONE_TABLE);
        BackupId running = fixture.startBackup(ALL);

        CatalogState state = fixture.getCatalog().read();
        assertThat(state.getReuseSources(running, straggler).baseBackups())
                .extracting(BackupEntry::id)
                .containsExactly(oneTable, complete);
        assertThat(state.getReuseSources(running, straggler).partialUploads()).containsExactly(withoutStraggler);
        assertThat(state.getReuseSources(running, HOSTS.get(1)).baseBackups())
                .extracting(BackupEntry::id)
                .containsExactly(oneTable, withoutStraggler);
        assertThat(fixture.append(createCommit(running, BackupStatus.RESTORABLE, List.of()))
                        .reuse()
                        .getProtectedUploads())
                .isEmpty();
    }

    @Test
    void damagedKeyIsNotOfferedForReuseAfterItsBackupExpires() {
        BackupId damaged = fixture.takeBackup(ALL);
        fixture.takeBackup(ALL);
        String key = ObjectKeys.createNodeKey(HOSTS.get(0), damaged, "pack");
        assertThat(fixture.append(new DamageEvents.DamageFound(List.of(key), Map.of(damaged, Damage.ofAllTables(key))))
                        .getBackup(damaged)
                        .getStatus())
                .isEqualTo(BackupStatus.DAMAGED);
        long position = fixture.append(new RetentionEvents.BackupsExpired(List.of(damaged)))
                .position();
        fixture.append(new RetentionEvents.CleanupFinished(position, false, 0));
        BackupId running = fixture.startBackup(ALL);
        assertThat(fixture.getCatalog()
                        .read()
                        .getReuseSources(running, HOSTS.get(0))
                        .damagedKeys())
                .containsExactly(key);
    }

    @Test
    void stateGrowsLinearlyWhileANodeStaysMissing() {
        IntStream.range(0, 100).forEach(index -> fixture.takeBackup(ALL, HOSTS.get(0)));
        int sizeAt100 = CatalogCodec.encodeState(fixture.getCatalog().read()).length;
        IntStream.range(0, 100).forEach(index -> fixture.takeBackup(ALL, HOSTS.get(0)));
        assertThat(CatalogCodec.encodeState(fixture.getCatalog().read())).hasSizeLessThan(sizeAt100 * 21 / 10);
    }

    private void assertRefused(CatalogEvent event, Refusal expected) {
        long position = fixture.getCatalog().read().position();
        assertThatThrownBy(() -> fixture.append(event))
                .isInstanceOfSatisfying(
                        CatalogRefusalException.class,
                        e -> assertThat(e.getRefusal()).isEqualTo(expected));
        assertThat(fixture.getCatalog().read().position()).isEqualTo(position);
    }
}
