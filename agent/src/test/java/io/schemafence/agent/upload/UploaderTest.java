package io.schemafence.agent.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import com.google.common.io.MoreFiles;
import io.schemafence.agent.upload.UploadFixture.Backup;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UploaderTest {
    private static final int MIB = 1 << 20;

    private UploadFixture fixture;
    private DirectoryNode node;

    @BeforeEach
    void createFixture() throws IOException {
        fixture = new UploadFixture(1);
        node = fixture.node;
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void staysWithinTheLimitsOnBytesAndRequests() throws Exception {
        writeSstables(300, 20_000);
        node.writeSstable("large", 35 * MIB);

        Backup backup = fixture.backUp();

        long newBytes = backup.manifest().getTotalBytes();
        assertThat(backup.readBytes()).isEqualTo(newBytes);
        assertThat(backup.uploadedBytes())
                .isLessThan(newBytes * 11 / 10)
                .isEqualTo(
                        fixture.rawStore.list("").mapToLong(StoredObject::size).sum());
        assertThat(backup.requestCount()).isLessThanOrEqualTo(20);
        fixture.assertRestoresNode(backup);
    }

    @Test
    void largeFallbackOfABackupIsNotPacedByTheStoreLatency() throws Exception {
        fixture.pinSession();
        node.writeSstable("large", 65 * MIB);

        assertThat(fixture.backUp().uploadedBytes()).isGreaterThan(65L * MIB);

        assertThat(fixture.probeCount).hasValue(0);
    }

    @Test
    void neitherDescribesNorReadsKnownHandles() throws Exception {
        writeSstables(300, 100);
        fixture.backUp();
        DirectoryNode.Snapshot snapshot = node.createSnapshot();

        Backup backup = fixture.backUp(snapshot);

        assertThat(snapshot.describedCount).hasValue(0);
        assertThat(snapshot.pinnedNames).isEmpty();
        assertThat(backup.uploadedBytes()).isLessThan(1000);
        fixture.assertRestoresNode(backup);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsNoUnchangedFileAfterARestart(boolean loseState) throws Exception {
        writeSstables(20, 1000);
        fixture.backUp();
        fixture.restartAgent(loseState);

        Backup backup = fixture.backUp();

        assertThat(backup.readBytes()).isZero();
        fixture.assertRestoresNode(backup);
    }

    @Test
    void reusesResumesAndRepacksWithoutAListing() throws Exception {
        fixture.removePageBudget();
        createSparsePacks();
        node.writeSstable("large", 33 * MIB);
        fixture.rejectPuts("manifest");
        assertThatThrownBy(fixture::backUp).hasMessage("injected outage");

        assertThat(fixture.backUp().uploadedBytes()).isLessThan(MIB);
        Backup backup = fixture.backUp();

        assertThat(backup.manifest().getRepackedBytes()).isGreaterThan(MIB);
        assertThat(fixture.listingCount).hasValue(0);
        fixture.cleanUp(backup);
        fixture.assertRestoresNode(backup);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesATruncatedPackAgainAndReportsIt(boolean restartsAgent) throws Exception {
        writeSstables(3, 1000);
        fixture.backUp();
        String key = fixture.listObjects("pack").get(0).key();
        fixture.rawStore.put(key, Arrays.copyOf(fixture.rawStore.get(key), 100));
        if (restartsAgent) {
            fixture.restartAgent(false);
            fixture.removePageBudget();
        }

        Backup backup = fixture.backUp();

        assertThat(backup.manifest().getUnusableObjects().getSeriesList())
                .isEqualTo(ReferencedObjects.ofKeys(List.of(key)).toSeries());
        fixture.assertRestoresNode(backup);
    }

    @Test
    void ignoresTornCacheFiles() throws Exception {
        writeSstables(20, 1000);
        fixture.backUp();
        try (Stream<Path> files = Files.walk(fixture.getCacheDirectory())) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 100));
            }
        }
        fixture.restartAgent(false);

        assertThat(fixture.backUp().readBytes()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"false, 32", "true, 0"})
    void resumesWithinALargeFileFromRecordedPacks(boolean loseState, long expectedReusedMib) throws Exception {
        node.writeSstable("large", 49 * MIB);
        fixture.failAfterPuts(2);
        DirectoryNode.Snapshot failed = node.createSnapshot();
        assertThatThrownBy(() -> fixture.backUp(failed)).hasMessage("injected outage");
        assertThat(failed.pinnedNames).hasSize(1);
        fixture.restartAgent(loseState);

        Backup backup = fixture.backUp();

        assertThat(backup.readBytes()).isEqualTo(backup.manifest().getTotalBytes() - expectedReusedMib * MIB);
        fixture.cleanUp(backup);
        fixture.assertRestoresNode(backup);
    }

    @ParameterizedTest
    @CsvSource({"1000, 1000", "5000, 0"})
    void resumesOnlyALargerImage(int imageBytes, long expectedReadBytes) throws Exception {
        node.writeComponent("memtable", "image", new byte[imageBytes]);
        fixture.rejectPuts("manifest");
        assertThatThrownBy(fixture::backUp).hasMessage("injected outage");
        fixture.restartAgent(false);

        Backup backup = fixture.backUp();

        assertThat(backup.readBytes()).isEqualTo(expectedReadBytes);
        fixture.assertRestoresNode(backup);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "17, false", "17, true"})
    void doesNotReuseAListedPackWhoseWriteWasNotAcknowledged(int dataMib, boolean loseState) throws Exception {
        node.writeSstable("data", dataMib * MIB);
        fixture.dropAcknowledgements("pack");
        assertThatThrownBy(fixture::backUp).isInstanceOf(StoreException.class);
        assertThat(fixture.unacknowledgedKeys).isNotEmpty();
        fixture.restartAgent(loseState);

        Backup backup = fixture.backUp();

        fixture.rawStore.delete(fixture.unacknowledgedKeys);
        fixture.assertRestoresNode(backup);
    }

    @Test
    void cachedIndexOfAnEarlierVersionIsNoAcknowledgement() throws Exception {
        node.writeSstable("data", MIB);
        fixture.rejectPuts("manifest");
        assertThatThrownBy(fixture::backUp).hasMessage("injected outage");
        for (Path file : MoreFiles.listFiles(fixture.getCacheDirectory().resolve("pack-indexes"))) {
            Files.move(file, file.resolveSibling(MoreFiles.getNameWithoutExtension(file)));
        }

        assertThat(fixture.backUp().uploadedBytes()).isGreaterThan(MIB);
    }

    @Test
    void plansACopyAgainIfItsWriteWasNotAcknowledged() throws Exception {
        createSparsePacks();
        fixture.dropAcknowledgements("pack");
        fixture.backUp();
        assertThat(fixture.unacknowledgedKeys).isNotEmpty();

        Backup backup = fixture.backUp();

        fixture.rawStore.delete(fixture.unacknowledgedKeys);
        fixture.assertRestoresNode(backup);
        assertThat(fixture.backUp().manifest().getRepackedBytes()).isGreaterThan(MIB);
    }

    @Test
    void keepsAcknowledgementsUntilABaseReferencesTheirPacks() throws Exception {
        node.writeSstable("data", MIB);
        fixture.rejectPuts("manifest");
        assertThatThrownBy(fixture::backUp).hasMessage("injected outage");

        fixture.startConcurrentBackup();

        assertThat(fixture.backUp().uploadedBytes()).isLessThan(10_000);
        fixture.backUp();
        assertThat(fixture.getCacheDirectory().resolve("pack-indexes")).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(strings = {"pack", "segment"})
    void storesArchivedObjectsAgain(String kind) throws Exception {
        writeSstables(3, 1000);
        fixture.backUp();
        fixture.listObjects(kind).forEach(object -> fixture.archivedKeys.add(object.key()));

        Backup backup = fixture.backUp();

        fixture.rawStore.delete(fixture.archivedKeys);
        fixture.assertRestoresNode(backup);
    }

    @Test
    void storesAReusedNameOfTheSameSizeAgain() throws Exception {
        node.writeSstable("reused", 5000);
        Map<String, HashCode> firstFiles = node.hashFiles();
        Backup first = fixture.backUp();
        node.writeSstable("reused", 5000);

        fixture.assertRestoresNode(fixture.backUp());
        assertThat(fixture.restoreFiles(first)).isEqualTo(firstFiles).isNotEqualTo(node.hashFiles());
    }

    @Test
    void readsOnlyRewrittenAndAddedComponents() throws Exception {
        node.writeSstable("repaired", MIB);
        fixture.backUp();
        node.rewriteStatistics("repaired");
        node.writeComponent("repaired", "SAI+aa+Meta.db", new byte[10]);

        Backup backup = fixture.backUp();

        assertThat(backup.readBytes()).isEqualTo(4096 + 10);
        fixture.assertRestoresNode(backup);
    }

    @Test
    void readsAComponentAgainIfItIsRewrittenDuringTheUpload() throws Exception {
        node.writeSstable("repaired", MIB);
        DirectoryNode.Snapshot snapshot = node.createSnapshot();
        snapshot.runAfterDescription(() -> {
            node.writeComponent("repaired", "Statistics.db", new byte[5000]);
            return null;
        });

        Backup backup = fixture.backUp(snapshot);

        assertThat(backup.readBytes()).isEqualTo(backup.manifest().getTotalBytes() + 4096);
        assertThat(snapshot.pinnedNames).isEmpty();
        fixture.assertRestoresNode(backup);
    }

    @Test
    void reportsAndOmitsAnSstableThatFailsItsDigest() throws Exception {
        node.writeSstable("good", 3 * MIB);
        node.writeSstable("corrupt", 3 * MIB);
        node.writeComponent("corrupt", "Data.db", new byte[3 * MIB]);

        Backup backup = fixture.backUp();

        assertThat(backup.manifest().getCorruptSstablesList()).singleElement().satisfies(finding -> {
            assertThat(TableId.fromBytes(finding.getTableId())).isEqualTo(DirectoryNode.getTableId("corrupt"));
            assertThat(finding.getDetail()).contains("corrupt-Data.db");
        });
        node.removeSstable("corrupt");
        fixture.assertRestoresNode(backup);
    }

    @Test
    void stopsReadingAnSstableThatFailedItsDigestTwice() throws Exception {
        node.writeSstable("corrupt", 3 * MIB);
        node.writeComponent("corrupt", "Data.db", new byte[3 * MIB]);
        fixture.backUp();

        Backup second = fixture.backUp();
        Backup third = fixture.backUp();

        assertThat(second.manifest().getCorruptSstablesList()).hasSize(1);
        assertThat(second.readBytes()).isGreaterThan(3L * MIB);
        assertThat(third.manifest().getCorruptSstablesList()).hasSize(1);
        assertThat(third.readBytes()).isZero();
    }

    @Test
    void backupDoesNotNeedItsPlannedCopiesAndTheNextPlansThemAgain() throws Exception {
        fixture.backupIdTime = Instant.parse("2999-01-01T00:00:00Z");
        createSparsePacks();
        fixture.backupIdTime = Instant.EPOCH;
        fixture.retention = Duration.ofDays(1);
        fixture.repacksAfterBackup = false;

        for (int i = 0; i < 2; i++) {
            Backup backup = fixture.backUp();
            assertThat(backup.manifest().getPackCopiesList())
                    .isNotEmpty()
                    .allMatch(copy -> fixture.rawStore.findSize(copy.getKey()).isEmpty());
            assertThat(ReferencedObjects.of(backup.manifest()).streamKeys())
                    .allMatch(key -> fixture.rawStore.findSize(key).isPresent());
            fixture.assertRestoresNode(backup);
        }
    }

    private void createSparsePacks() throws Exception {
        writeSstables(100, 100_000);
        fixture.backUp();
        IntStream.range(0, 100).filter(index -> index % 4 != 0).forEach(index -> node.removeSstable("s" + index));
    }

    @Test
    void repacksSparsePacksBetweenBackupsAndReportsThoseBytesApart() throws Exception {
        createSparsePacks();
        Backup planning = fixture.backUp();
        fixture.cleanUp(planning);
        fixture.restartAgent(false);

        Backup backup = fixture.backUp();
        assertThat(planning.readBytes() + backup.readBytes()).isZero();
        assertThat(planning.uploadedBytes() + planning.manifest().getRepackedBytes())
                .isLessThan(100_000);
        fixture.cleanUp(backup);

        assertThat(backup.uploadedBytes()).isLessThan(100_000);
        assertThat(backup.manifest().getRepackedBytes()).isGreaterThan(MIB);
        assertThat(fixture.rawStore.list("").mapToLong(StoredObject::size).sum())
                .isLessThan(backup.manifest().getTotalBytes() * 13 / 10);
        assertThat(fixture.backUp().manifest().getRepackedBytes()).isZero();
        fixture.assertRestoresNode(backup);
    }

    @Test
    void backupOfOneTableRepacksNoFile() throws Exception {
        writeSstables(7, 300_000);
        fixture.backUp();
        IntStream.range(1, 7).forEach(index -> node.removeSstable("s" + index));

        assertThat(fixture.backUp().readBytes()).isZero();
    }

    @Test
    void boundsSegmentsAndRequestsOverALongHistory() throws Exception {
        for (int i = 0; i < 100; i++) {
            node.writeSstable("s" + i, 100);
            fixture.restartAgent(true);
            Backup backup = fixture.backUp();
            assertThat(backup.manifest().getSegmentsCount()).isLessThanOrEqualTo(RepackPolicy.MAX_SMALL_SEGMENTS + 1);
            assertThat(backup.requestCount()).isLessThanOrEqualTo(20);
        }
        fixture.assertRestoresNode(fixture.backUp());
    }

    @Test
    void omittedTableHasNoEntryAndReturnsInTheNextBackup() throws Exception {
        writeSstables(3, 100);
        fixture.backUp();
        fixture.omittedTables.add(DirectoryNode.getTableId("s1"));

        Backup backup = fixture.backUp();
        fixture.cleanUp(backup);

        assertThat(fixture.restoreFiles(backup))
                .containsKeys("s0-Data.db", "s2-Data.db")
                .doesNotContainKey("s1-Data.db");
        fixture.omittedTables.clear();
        fixture.assertRestoresNode(fixture.backUp());
    }

    private void writeSstables(int count, int dataBytes) throws IOException {
        for (int i = 0; i < count; i++) {
            node.writeSstable("s" + i, dataBytes);
        }
    }
}
