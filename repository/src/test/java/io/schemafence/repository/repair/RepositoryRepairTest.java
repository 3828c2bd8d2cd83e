package io.schemafence.repository.repair;

import static io.schemafence.repository.catalog.CatalogFixture.openCatalog;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupResult;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogCodec;
import io.schemafence.repository.catalog.CatalogFaultException;
import io.schemafence.repository.catalog.CatalogFixture;
import io.schemafence.repository.catalog.CatalogRepair;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ControlEvents;
import io.schemafence.repository.catalog.Pins;
import io.schemafence.repository.catalog.PointEvents;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.repository.cleanup.Cleanup;
import io.schemafence.repository.cleanup.CleanupOptions;
import io.schemafence.repository.cleanup.RandomHistory;
import io.schemafence.store.EncryptionKeyException;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.time.Clock;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.lifecycle.BeforeTry;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RepositoryRepairTest {
    private CatalogFixture fixture;
    private RandomHistory history;
    private ObjectStore store;

    @BeforeEach
    @BeforeTry
    void createRepository() {
        fixture = new CatalogFixture();
        history = new RandomHistory(fixture, new Random(1));
        store = fixture.getStore();
    }

    @Test
    void oneCorruptReadOfBothCopiesOfARecordIsNoLoss() {
        history.takeBackup();
        AtomicInteger readCount = new AtomicInteger();
        List<String> commitKeys = List.of(getRecordKey("records", 2), getRecordKey("mirrors", 2));
        ObjectStore corrupting = new ForwardingObjectStore(store) {
            @Override
            public Optional<byte[]> find(String key) {
                boolean isCorrupt = commitKeys.contains(key) && readCount.incrementAndGet() <= 2;
                return isCorrupt ? Optional.of(new byte[90]) : super.find(key);
            }
        };

        assertThat(new CatalogRepair(corrupting, Clock.systemUTC()).findFault()).isEmpty();
    }

    @Test
    void lostRecordBeforeTheNewestCheckpointIsReported() {
        IntStream.range(0, 7).forEach(index -> history.takeBackup());
        store.delete(List.of(getRecordKey("records", 5), getRecordKey("mirrors", 5)));

        assertThat(repairRepository().lostPositions())
                .as("lost positions before the newest checkpoint")
                .containsExactly(5L);
    }

    @Test
    void everySingleLostOrCorruptMetadataObjectIsSurvivedAndRewritten() {
        IntStream.range(0, 7).forEach(index -> history.takeBackup());
        CatalogState expected = fixture.getCatalog().read();
        Map<String, byte[]> objects = copyObjects("");
        List<String> keys =
                objects.keySet().stream().filter(key -> !key.contains("/pack-")).toList();
        // Each root manifest embeds one of the three node manifests.
        assertThat(keys).hasSize(14 * 2 + 2 + 7 * 3 * 2);
        for (String key : keys) {
            for (Runnable damage :
                    List.<Runnable>of(() -> store.delete(List.of(key)), () -> store.put(key, new byte[90]))) {
                replaceObjects("", objects);
                damage.run();

                assertThat(openCatalog(store).confirmState()).as(key).isEqualTo(expected);
                runCleanup(openCatalog(store), store);
                RepairReport report = repairRepository();

                assertThat(report.fault()).isNull();
                assertThat(report.damagedBackups()).isEmpty();
                if (!key.contains("checkpoints")) {
                    assertThat(store.get(key)).as(key).isEqualTo(objects.get(key));
                }
            }
        }
    }

    @Test
    void staleWriterCannotReplaceANewestRecordThatLostItsPrimary() {
        BackupId id = fixture.startBackup(TableSelection.ALL);
        Catalog stale = openCatalog(store);
        stale.confirmState();
        fixture.append(CatalogFixture.createCommit(id, BackupStatus.RESTORABLE, List.of()));
        store.delete(List.of(getRecordKey("records", 2)));

        stale.append("operator", new ControlEvents.SchedulePauseChanged(true));

        CatalogState state = openCatalog(store).confirmState();
        assertThat(state.getBackup(id).isRestorable()).isTrue();
        assertThat(state.schedulePaused()).isTrue();
    }

    @Test
    void cleanupDeletesNothingFromACachedStateAfterARollback() {
        BackupId id = history.takeBackup();
        Map<String, byte[]> older = copyObjects("");
        history.expireBackup(id);
        replaceObjects("", older);

        assertThatThrownBy(() -> runCleanup(fixture.getCatalog(), store)).isInstanceOf(CatalogFaultException.class);

        assertThat(copyObjects("").keySet()).containsAll(older.keySet());
    }

    @Test
    void rollbackDuringADeletionStopsTheCleanupAndEveryWriterUntilTheDamageIsRecorded() {
        BackupId id = history.takeBackup();
        Map<String, byte[]> older = copyObjects("");
        history.expireBackup(id);
        AtomicInteger nodeDeletionCount = new AtomicInteger();
        ObjectStore rollingBack = new ForwardingObjectStore(store) {
            @Override
            public void delete(Collection<String> keys) {
                if (keys.iterator().next().startsWith("nodes/") && nodeDeletionCount.incrementAndGet() == 1) {
                    replaceObjects("", older);
                }
                super.delete(keys);
            }
        };

        assertThatThrownBy(() -> runCleanup(fixture.getCatalog(), rollingBack))
                .isInstanceOf(CatalogFaultException.class);

        assertThat(nodeDeletionCount).hasValue(1);
        assertWritersStop();
        assertThat(repairRepository().damagedBackups()).containsExactly(id);
        assertThat(openCatalog(store).confirmState().getBackup(id).getStatus()).isEqualTo(BackupStatus.DAMAGED);
    }

    @Test
    void forkStopsBothBranchesUntilARepair() {
        BackupId common = history.takeBackup();
        Map<String, byte[]> older = copyObjects("");
        history.takeBackup();
        replaceObjects("", older);
        Catalog restarted = openCatalog(store);
        IntStream.range(0, 3).forEach(index -> restarted.append("operator", new ControlEvents.RateLimitChanged(1L)));

        assertThatThrownBy(() -> fixture.append(new ControlEvents.RateLimitChanged(2L)))
                .isInstanceOf(CatalogFaultException.class);
        assertThatThrownBy(restarted::confirmState).isInstanceOf(CatalogFaultException.class);
        assertThat(repairRepository().fault()).contains("000000000004.json");

        BackupId added = history.takeBackup();
        assertThat(restarted.confirmState().backups()).containsOnlyKeys(common, added);
    }

    @Test
    void writersResumeWithoutARepairWhenTheNewestCopyReturns() {
        history.takeBackup();
        Map<String, byte[]> older = copyObjects("");
        history.takeBackup();
        Map<String, byte[]> newest = copyObjects("");
        replaceObjects("", older);
        assertThatThrownBy(fixture.getCatalog()::read).isInstanceOf(CatalogFaultException.class);
        assertWritersStop();

        newest.forEach(store::put);

        history.takeBackup();
        assertThat(openCatalog(store).confirmState().backups()).hasSize(3);
    }

    @Test
    void olderCatalogOverNewerDataIsNoticedWithoutAnyRunningProcess() {
        BackupId deleted = history.takeBackup();
        Map<String, byte[]> olderCatalog = copyObjects("catalog/");
        BackupId unlisted = history.takeBackup();
        history.expireBackup(deleted);
        runCleanup(fixture.getCatalog(), store);
        replaceObjects("catalog/", olderCatalog);

        assertWritersStop();
        assertThat(openCatalog(store).read().getBackup(deleted).getStatus()).isEqualTo(BackupStatus.DAMAGED);
        assertThat(repairRepository().unlistedWriters()).containsExactly(unlisted.value());

        assertThat(openCatalog(store).confirmState().listBackups())
                .extracting(BackupEntry::getStatus)
                .containsExactly(BackupStatus.DAMAGED);
        Catalog catalogWithoutCluster = new CatalogRepair(store, Clock.systemUTC()).getCatalog();
        assertThatThrownBy(() -> RepositoryRepair.discardUnlistedWriters(catalogWithoutCluster, "operator"))
                .hasMessageContaining("belongs to another cluster");
        history.expireBackup(deleted);
        runCleanup(openCatalog(store), store);
        assertThat(store.list(ObjectKeys.getBackupPrefix(unlisted))).isNotEmpty();
        RepositoryRepair.discardUnlistedWriters(openCatalog(store), "operator");
        runCleanup(openCatalog(store), store);
        assertThat(copyObjects("").keySet()).allMatch(key -> key.startsWith("catalog/"));
    }

    @Test
    void heldPointSurvivesTheLostCommitOfTheBackupThatItBuildsOn() {
        BackupId backupId = history.takeBackup();
        BackupEntry backup = fixture.getCatalog().read().getBackup(backupId);
        Random random = new Random(2);
        SessionId seriesId = SessionId.generate(Instant.EPOCH, random);
        BackupId pointId = BackupId.generatePoint(seriesId, Instant.EPOCH, random);
        fixture.append(new PointEvents.SeriesOpened(
                seriesId, TableSelection.ALL, new Pins(List.of(backupId), List.of(), List.of())));
        RecoveryPoints points = new RecoveryPoints(store);
        points.writePoint(
                seriesId,
                new BackupEntry(
                        pointId, backup.parameters(), backup.start(), backup.end(), backup.result(), null, null));
        fixture.append(new RetentionEvents.HoldChanged(pointId, true));
        store.delete(copyObjects("catalog/checkpoints/").keySet());
        long position = backup.end().position();
        store.delete(List.of(getRecordKey("records", position), getRecordKey("mirrors", position)));

        assertThat(repairRepository().lostPositions()).containsExactly(position);

        CatalogState state = openCatalog(store).confirmState();
        assertThat(points.listPoints(state)).containsExactly(pointId);
        assertThat(state.listExpirableSeries()).isEmpty();
        assertThatThrownBy(() -> runCleanup(openCatalog(store), store)).hasMessageContaining(seriesId.value());
        assertThat(repairRepository().damagedPoints()).isEmpty();
    }

    @Test
    void dryRunDoesNotTakeAnUnknownEncryptionKeyForDamage() {
        var unused = history.takeBackup();
        ObjectStore withOutdatedKeys = new ForwardingObjectStore(store) {
            @Override
            public Optional<byte[]> find(String key) {
                if (key.startsWith(ObjectKeys.NODES_PREFIX)) {
                    throw new EncryptionKeyException("The key file lacks the key of " + key);
                }
                return super.find(key);
            }
        };

        assertThatThrownBy(() -> new RepositoryRepair(withOutdatedKeys, Clock.systemUTC(), Runnable::run)
                        .repairRepository("operator", true))
                .isInstanceOf(EncryptionKeyException.class);
    }

    @Test
    void lostSessionRecordCostsNoBackup() {
        history.enableSessions();
        BackupId id = history.takeBackup();
        store.delete(List.of(getRecordKey("records", 1), getRecordKey("mirrors", 1)));

        assertThat(repairRepository().lostPositions()).containsExactly(1L);
        RepositoryRepair.discardUnlistedWriters(openCatalog(store), "operator");
        runCleanup(openCatalog(store), store);

        CatalogState state = openCatalog(store).confirmState();
        assertThat(state.getBackup(id).isRestorable()).isTrue();
        assertThat(state.log().minWriterVersion()).isEqualTo(CatalogCodec.FORMAT_VERSION);
        assertThat(history.streamKeys(id))
                .anyMatch(key -> key.contains("/session-"))
                .allMatch(key -> store.findSize(key).isPresent());
    }

    @Property(seed = "5", tries = 150, shrinking = ShrinkingMode.OFF)
    void repairAfterLostRecordsInventsNoCommitAndLeavesNoRestorableBackupIncomplete(@ForAll long seed) {
        Random random = new Random(seed);
        history = new RandomHistory(fixture, random);
        Map<BackupId, BackupResult> commits = new HashMap<>();
        for (int step = 0; step < 25; step++) {
            if (step < 7) {
                history.takeBackup();
            } else {
                history.takeRandomStep();
            }
            fixture.getCatalog().read().listBackups().stream()
                    .filter(BackupEntry::isCommitted)
                    .forEach(backup -> commits.put(backup.id(), backup.requireResult()));
            if (random.nextInt(4) == 0) {
                runCleanup(fixture.getCatalog(), store);
            }
        }
        long position = 1 + random.nextLong(fixture.getCatalog().read().position() - 1);
        store.delete(List.of(getRecordKey("records", position), getRecordKey("mirrors", position)));
        replaceObjects("catalog/checkpoints/", Map.of());
        assertWritersStop();
        Set<String> keysBefore = copyObjects("").keySet();
        assertThat(new RepositoryRepair(store, Clock.systemUTC(), Runnable::run)
                        .repairRepository("operator", true)
                        .fault())
                .isNotNull();
        assertThat(copyObjects("").keySet()).isEqualTo(keysBefore);

        assertThat(repairRepository().lostPositions()).contains(position);

        Catalog catalog = openCatalog(store);
        List<BackupEntry> committed = catalog.confirmState().listBackups().stream()
                .filter(BackupEntry::isCommitted)
                .toList();
        assertThat(committed).allMatch(backup -> backup.requireResult().equals(commits.get(backup.id())));
        catalog.append(
                "operator",
                new RetentionEvents.BackupsExpired(committed.stream()
                        .filter(backup -> !backup.isRestorable() || random.nextInt(5) == 0)
                        .map(BackupEntry::id)
                        .toList()));
        if (catalog.read().leases().isEmpty()) {
            runCleanup(catalog, store);
        }
        catalog.read().listBackups().stream()
                .filter(BackupEntry::isRestorable)
                .forEach(backup -> assertThat(history.streamKeys(backup.id()))
                        .allMatch(key -> store.findSize(key).isPresent()));
    }

    private void assertWritersStop() {
        assertThatThrownBy(() -> openCatalog(store).append("operator", new ControlEvents.SchedulePauseChanged(true)))
                .isInstanceOf(CatalogFaultException.class)
                .hasMessageContaining("repository repair");
    }

    private RepairReport repairRepository() {
        return new RepositoryRepair(store, Clock.systemUTC(), Runnable::run).repairRepository("operator", false);
    }

    private Map<String, byte[]> copyObjects(String prefix) {
        return store.list(prefix).map(StoredObject::key).collect(Collectors.toMap(key -> key, store::get));
    }

    private void replaceObjects(String prefix, Map<String, byte[]> objects) {
        store.delete(copyObjects(prefix).keySet());
        objects.forEach(store::put);
    }

    private static void runCleanup(Catalog catalog, ObjectStore cleanedStore) {
        new Cleanup(cleanedStore, catalog, Runnable::run).run("tester", CleanupOptions.DEFAULT);
    }

    private static String getRecordKey(String directory, long position) {
        return String.format(Locale.ROOT, "catalog/%s/%010d/%012d.json", directory, position / 100, position);
    }
}
