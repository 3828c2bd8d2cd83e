package io.schemafence.agent.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.schemafence.repository.encryption.EncryptingObjectStore;
import io.schemafence.repository.encryption.Keysets;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with five directories of packs that an audited point needs. */
class ObjectAuditTest {
    private static final int DIRECTORY_COUNT = 5;
    private static final Duration MAX_DETECTION_TIME = Duration.ofMinutes(30);

    private final AuditFixture fixture = new AuditFixture();
    private final RollbackStore store = fixture.rawStore;
    private final List<String> keys = new ArrayList<>();

    @BeforeEach
    void takeFirstPoint() {
        keys.addAll(fixture.writePacks(4500));
        assertThat(fixture.takePoint(keys)).isEmpty();
        assertThat(store.listingCount).hasValue(DIRECTORY_COUNT);
        fixture.resetCounts();
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void pointChecksOnlyTheObjectsThatAreNewSinceTheLastOne() {
        keys.addAll(fixture.writePacks(3));
        keys.add(fixture.writeSegment());

        assertThat(fixture.takePoint(keys)).isEmpty();
        assertThat(fixture.takePoint(keys)).isEmpty();

        assertThat(store.listingCount).hasValue(0);
        assertThat(store.headCount).hasValue(5);
    }

    @Test
    void earlyCheckLeavesTheAuditNoObjectToObserve() {
        keys.addAll(fixture.writePacks(3));
        AuditFixture.Manifest manifest = fixture.writeManifest(keys);
        fixture.audit.startEarlyCheck(manifest.key(), manifest.content());

        assertThat(fixture.auditManifest(manifest)).isEmpty();

        assertThat(store.listingCount).hasValue(0);
        assertThat(store.headCount).hasValue(3);
    }

    @Test
    void rollbackAfterTheEarlyCheckIsFoundThroughTheManifest() {
        int writeCount = store.countWrites();
        keys.addAll(fixture.writePacks(3));
        AuditFixture.Manifest manifest = fixture.writeManifest(keys);
        fixture.audit.startEarlyCheck(manifest.key(), manifest.content()).join();
        assertThat(store.headCount).hasValue(3);

        store.rollBack(writeCount);

        assertThat(fixture.auditManifest(manifest)).containsExactly(manifest.key());
    }

    @Test
    void auditOfAnEmbeddedManifestChecksOnlyWhatFollowsTheNewestWitness() {
        keys.addAll(fixture.writePacks(20));
        assertThat(fixture.audit.needsWitness(
                        fixture.createEmbeddedManifest(keys).content()))
                .isTrue();
        fixture.audit.verifyRecentWrites();
        keys.addAll(fixture.writePacks(1));
        fixture.resetCounts();
        AuditFixture.Manifest manifest = fixture.createEmbeddedManifest(keys);

        assertThat(fixture.audit.needsWitness(manifest.content())).isFalse();
        assertThat(fixture.auditManifest(manifest)).isEmpty();

        assertThat(store.listingCount).hasValue(0);
        assertThat(store.headCount).as("the new pack and the witness").hasValue(2);
    }

    @Test
    void rollbackOfPacksThatTheBackgroundHasVerifiedIsFoundThroughTheNewestOne() {
        int writeCount = store.countWrites();
        List<String> newKeys = fixture.writePacks(3);
        keys.addAll(newKeys);
        fixture.audit.verifyRecentWrites();

        store.rollBack(writeCount);

        assertThat(fixture.auditManifest(fixture.createEmbeddedManifest(keys)))
                .containsExactlyInAnyOrderElementsOf(newKeys);
    }

    @ParameterizedTest
    @CsvSource({"4, false", "5, true"})
    void oldObjectIsFoundAtOnceIfTheBudgetCoversTheNode(int pageBudget, boolean isFound) {
        fixture.audit.setPageBudget(pageBudget);
        store.delete(List.of(keys.get(0)));

        assertThat(fixture.takePoint(keys)).isEqualTo(isFound ? List.of(keys.get(0)) : List.of());
        assertThat(store.listingCount.get() > 0).isEqualTo(isFound);
    }

    @Test
    void rollbackOfAuditedPacksIsFoundThroughThePreviousManifest() {
        store.rollBack(4000);

        assertThat(fixture.takePoint(keys)).containsExactlyInAnyOrderElementsOf(keys.subList(4000, 4500));
    }

    @Test
    void auditOfAnOlderManifestDoesNotReplaceANewerWitness() {
        AuditFixture.Manifest older = fixture.writeManifest(keys);
        int writeCount = store.countWrites();
        List<String> newKeys = fixture.writePacks(1);
        keys.addAll(newKeys);
        fixture.takePoint(keys);
        assertThat(fixture.auditManifest(older)).isEmpty();

        store.rollBack(writeCount);

        assertThat(fixture.takePoint(keys)).isEqualTo(newKeys);
    }

    @Test
    void restartedAgentListsOnceBeforeItsUploadAndStillFindsALaterRollback() {
        fixture.restartAgent(store);
        fixture.prepareAttempt(keys);
        assertThat(store.listingCount).hasValue(DIRECTORY_COUNT);
        assertThat(fixture.takePoint(keys)).isEmpty();
        assertThat(store.listingCount).hasValue(DIRECTORY_COUNT);

        fixture.restartAgent(store);
        fixture.prepareAttempt(keys);
        store.rollBack(4499);

        assertThat(fixture.takePoint(keys)).containsExactly(keys.get(4499));
    }

    @Test
    void manifestOfAnEarlierProcessIsNoWitnessOfThatProcessesLaterPacks() {
        AuditFixture.Manifest manifest = fixture.writeManifest(keys);
        int writeCount = store.countWrites();
        List<String> laterKeys = fixture.writePacks(1);
        keys.addAll(laterKeys);
        fixture.restartAgent(store);
        assertThat(fixture.auditManifest(manifest)).isEmpty();
        fixture.prepareAttempt(keys);

        store.rollBack(writeCount);

        assertThat(fixture.takePoint(keys)).isEqualTo(laterKeys);
    }

    @Test
    void manifestThatCleanupHasDeletedCostsOneListingAndIsNoFinding() {
        store.delete(store.list(AuditFixture.WRITER_PREFIX)
                .map(StoredObject::key)
                .filter(key -> ObjectKeys.hasKind(key, "point"))
                .toList());
        fixture.resetCounts();

        assertThat(fixture.takePoint(keys)).isEmpty();
        assertThat(fixture.takePoint(keys)).isEmpty();

        assertThat(store.listingCount).hasValue(DIRECTORY_COUNT);
        assertThat(fixture.listFindings()).isEmpty();
    }

    @Test
    void lostManifestIsReported() {
        AuditFixture.Manifest manifest = fixture.writeManifest(keys);
        assertThat(fixture.auditManifest(manifest)).isEmpty();
        store.delete(List.of(manifest.key()));

        assertThat(fixture.auditManifest(manifest)).containsExactly(manifest.key());
    }

    @Test
    void backgroundFindsADeletedObjectAndReportsItOnce() {
        fixture.runPasses(AuditFixture.INTERVAL.multipliedBy(10));
        String lostKey = keys.remove(0);
        store.delete(List.of(lostKey));

        fixture.runPasses(MAX_DETECTION_TIME);

        assertThat(fixture.listFindings()).containsExactly(lostKey);
        assertThat(fixture.audit
                        .findUnusable(ReferencedObjects.ofKeys(List.of(lostKey, keys.get(0))))
                        .streamKeys())
                .containsExactly(lostKey);
        fixture.takePoint(keys);
        fixture.runPasses(MAX_DETECTION_TIME);
        assertThat(fixture.listFindings()).isEmpty();
    }

    @Test
    void attemptAfterAFindingListsEveryDirectory() {
        List<String> newKeys = fixture.writePacks(1);
        store.delete(List.of(newKeys.get(0), keys.get(0)));
        keys.addAll(newKeys);

        assertThat(fixture.takePoint(keys)).containsExactlyInAnyOrder(newKeys.get(0), keys.get(0));
    }

    @Test
    void passCoversAKeyThatOnlyAnEarlierPointReferenced() {
        String lostKey = keys.remove(0);
        fixture.takePoint(keys);
        store.delete(List.of(lostKey));

        fixture.runPasses(MAX_DETECTION_TIME);

        assertThat(fixture.listFindings()).containsExactly(lostKey);
        assertThat(fixture.audit.hasUnknownObjects(ReferencedObjects.ofKeys(keys)))
                .isFalse();
    }

    /** As with the tables of one schedule, which the points and other schedules do not need. */
    @ParameterizedTest
    @ValueSource(ints = {60, 120, 180, 240, 600})
    void keyThatOnlyRareBackupsNeedIsNotTrustedBeyondOnePass(int intervalMinutes) {
        List<String> frequentKeys = keys.subList(1, keys.size());
        for (int minutes = 0; minutes < intervalMinutes; minutes += 10) {
            if (minutes == intervalMinutes - MAX_DETECTION_TIME.toMinutes()) {
                store.delete(List.of(keys.get(0)));
            }
            fixture.takePoint(frequentKeys);
            fixture.runPasses(Duration.ofMinutes(10));
        }

        assertThat(fixture.takePoint(keys)).containsExactly(keys.get(0));
    }

    @Test
    void passesArePacedAndListEachDirectoryOnce() {
        List<Long> listingNanos = new ArrayList<>();
        store.beforeRequest = () -> listingNanos.add(fixture.nanos.get());

        fixture.runPasses(AuditFixture.INTERVAL.multipliedBy(3));

        assertThat(listingNanos).hasSizeBetween(2 * DIRECTORY_COUNT, 3 * DIRECTORY_COUNT);
        assertThat(Duration.ofNanos(listingNanos.get(1) - listingNanos.get(0))).hasMinutes(1);
        assertThat(Duration.ofNanos(listingNanos.get(DIRECTORY_COUNT) - listingNanos.get(0)))
                .isEqualTo(AuditFixture.INTERVAL);
        assertThat(fixture.passes.getOverdueTime()).isZero();
    }

    @Test
    void passIsOverdueWhileListingsFail() {
        store.beforeRequest = () -> {
            throw new StoreException("injected outage");
        };
        fixture.nanos.addAndGet(MAX_DETECTION_TIME.plusMinutes(1).toNanos());

        assertThatThrownBy(fixture.passes::advancePass).hasMessage("injected outage");
        assertThat(fixture.passes.getOverdueTime()).hasMinutes(1);

        store.beforeRequest = () -> {};
        fixture.runPasses(Duration.ofMinutes(5));
        assertThat(fixture.passes.getOverdueTime()).isZero();
    }

    @Test
    void truncatedObjectIsReportedWithItsAcknowledgedLength() {
        String key = fixture.writePacks(1).get(0);
        store.put(key, new byte[99]);
        AuditFixture.Manifest manifest = fixture.writeManifest(List.of(key));

        assertThat(fixture.audit
                        .auditManifest(manifest.key(), manifest.content())
                        .getNeededLengthsMap())
                .isEqualTo(Map.of(key, 100L));
    }

    @Test
    void segmentIsLostOnlyWithItsCopy() {
        String key = fixture.writeSegment();
        store.delete(List.of(key));
        assertThat(fixture.takePoint(List.of(key))).isEmpty();
        assertThat(fixture.audit
                        .findUnusable(ReferencedObjects.ofKeys(List.of(key)))
                        .streamKeys())
                .containsExactly(key);

        store.delete(List.of(MetadataCopies.getCopyKey(key)));
        fixture.runPasses(MAX_DETECTION_TIME);
        assertThat(fixture.takePoint(List.of(key))).containsExactly(key);
    }

    @Test
    void objectThatMayBeInAnArchiveTierIsReadByOnePassOnly() {
        Multiset<String> readKeys = ConcurrentHashMultiset.create();
        fixture.restartAgent(new ForwardingObjectStore(store) {
            @Override
            public Stream<StoredObject> list(String prefix) {
                return super.list(prefix)
                        .map(object -> new StoredObject(object.key(), object.size(), Instant.EPOCH, false, true));
            }

            @Override
            public InputStream openRange(String key, long offset, long length) {
                readKeys.add(key);
                if (key.equals(keys.get(0))) {
                    throw ObjectNotFoundException.forArchivedObject(key);
                }
                return super.openRange(key, offset, length);
            }
        });

        fixture.prepareAttempt(keys.subList(0, 2));
        fixture.runPasses(MAX_DETECTION_TIME);

        assertThat(fixture.listFindings()).containsExactly(keys.get(0));
        assertThat(readKeys.count(keys.get(1))).isOne();
        assertThat(readKeys).doesNotContain(keys.get(2));
    }

    @Test
    void directoryOfAnEarlierReleaseIsNotListedWithinABudgetThatItExceeds() {
        List<String> earlierKeys = IntStream.range(0, 2500)
                .mapToObj(number -> "nodes/host/session/bases/pack-token-" + number)
                .toList();
        earlierKeys.forEach(key -> store.put(key, new byte[1]));
        fixture.audit.setPageBudget(2);
        assertThat(fixture.takePoint(earlierKeys.subList(0, 10))).isEmpty();
        fixture.resetCounts();

        assertThat(fixture.takePoint(earlierKeys.subList(0, 10))).isEmpty();

        assertThat(store.listingCount).hasValue(0);
    }

    @Test
    void restartedAgentFindsAnEncryptedPackThatIsTruncatedAfterItsNeededBytes(@TempDir Path directory) {
        Keysets.createKeyFile(directory.resolve("keyset.json"));
        ObjectStore encrypted = new EncryptingObjectStore(store, directory.resolve("keyset.json"));
        fixture.restartAgent(encrypted);
        List<String> packKeys = fixture.writePacks(2);
        byte[] intact = store.get(packKeys.get(0));
        store.put(packKeys.get(0), Arrays.copyOf(intact, intact.length - 1));
        fixture.restartAgent(encrypted);

        fixture.prepareAttempt(packKeys);
        fixture.audit.checkLastBlocks(packKeys.stream().map(key -> Map.entry(NumberedKey.parse(key), 50L)));

        assertThat(fixture.listFindings()).containsExactly(packKeys.get(0));
    }
}
