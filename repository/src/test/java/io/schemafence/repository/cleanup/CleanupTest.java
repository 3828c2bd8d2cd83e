package io.schemafence.repository.cleanup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.CatalogFixture;
import io.schemafence.repository.catalog.SpaceReserve;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.MeteredObjectStore;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class CleanupTest {
    private CatalogFixture fixture = new CatalogFixture();
    private RandomHistory history = new RandomHistory(fixture, new Random(1));

    @Property(seed = "7", tries = 80, shrinking = ShrinkingMode.OFF)
    void deletesExactlyTheUnreferencedObjectsDespitePausesAndCrashes(@ForAll long seed) {
        checkRandomHistory(seed, false);
    }

    @Property(seed = "8", tries = 80, shrinking = ShrinkingMode.OFF)
    void deletesExactlyTheUnreferencedObjectsOfSessions(@ForAll long seed) {
        checkRandomHistory(seed, true);
    }

    @Test
    void overlappingSessionsDoNotMakeACleanupReadEveryBackup() {
        List<BackupId> kept = new ArrayList<>();
        for (int hour = 0; hour < 60; hour++) {
            history.openSession();
            history.closeSessions(2);
            BackupId thinned = history.takeBackup();
            kept.add(history.takeBackup());
            history.expireBackup(thinned);
            runCleanup(fixture.getStore(), CleanupOptions.DEFAULT);
        }
        history.expireBackup(kept.remove(30));

        // Its two sessions span three hours, and each end has gained a neighbor from a thinned backup.
        assertThat(CleanupPlan.create(fixture.getCatalog().read(), CleanupOptions.DEFAULT)
                        .protectedBackups())
                .hasSizeBetween(2, 4);
        kept.subList(1, 57).forEach(history::expireBackup);
        runCleanup(fixture.getStore(), CleanupOptions.DEFAULT);
        assertThat(listStoredKeys()).isEqualTo(history.getRetainedKeys());
        assertThat(fixture.getCatalog().read().cleanup().graph().groups()).hasSizeLessThanOrEqualTo(5);
    }

    private void checkRandomHistory(long seed, boolean hasSessions) {
        Random random = new Random(seed);
        fixture = new CatalogFixture();
        history = new RandomHistory(fixture, random);
        if (hasSessions) {
            history.enableSessions();
        }
        IntStream.range(0, 8).forEach(index -> history.takeBackup());
        for (int round = 0; round < 15; round++) {
            IntStream.range(0, 1 + random.nextInt(5)).forEach(index -> history.takeRandomStep());
            runFaultyCleanup(random);
            assertThat(history.getNeededKeys()).allMatch(listStoredKeys()::contains);
            if (random.nextBoolean()) {
                runCleanup(fixture.getStore(), CleanupOptions.DEFAULT);
                assertThat(listStoredKeys()).isEqualTo(history.getRetainedKeys());
            }
        }
        assertThat(CatalogFixture.openCatalog(fixture.getStore()).read())
                .isEqualTo(fixture.getCatalog().read());
    }

    @Test
    void requestCountAfterOneExpiryDoesNotDependOnTheRetainedBackups() {
        List<BackupId> ids =
                IntStream.range(0, 200).mapToObj(index -> history.takeBackup()).toList();
        runCleanup(fixture.getStore(), new CleanupOptions(false, true));
        history.expireBackup(ids.get(100));

        MeteredObjectStore metered = new MeteredObjectStore(fixture.getStore());
        assertThat(runCleanup(metered, CleanupOptions.DEFAULT).full()).isFalse();
        // For each node and for the root: 3 manifests, at most 9 listings and 2 deletions. The root has a third
        // deletion.
        assertThat(metered.getRequestCount()).isLessThanOrEqualTo(1 + 4 * 14 + 1);
        assertThat(listStoredKeys()).isEqualTo(history.getRetainedKeys());
    }

    @Test
    void deletionBeforeAnExpiryFollowsEmbeddedNodeManifests() {
        List<BackupId> ids =
                IntStream.range(0, 30).mapToObj(index -> history.takeBackup()).toList();
        runCleanup(fixture.getStore(), CleanupOptions.DEFAULT);
        SpaceReserve reserve = new SpaceReserve(fixture.getStore());
        reserve.fillReserve();
        fixture.getStore()
                .delete(fixture.getStore()
                        .list(ObjectKeys.CATALOG_PREFIX + "reserve/")
                        .map(StoredObject::key)
                        .filter(key -> !key.endsWith("created"))
                        .toList());

        // The objects that a backup has reused are in directories that only its manifests lead to.
        for (BackupId id : ids.subList(0, 25)) {
            new Cleanup(fixture.getStore(), fixture.getCatalog(), Runnable::run).deleteBeforeExpiry(List.of(id));
            history.expireBackup(id);

            assertThat(listStoredKeys()).isEqualTo(history.getRetainedKeys());
            runCleanup(fixture.getStore(), CleanupOptions.DEFAULT);
        }
    }

    @Test
    void dryRunChangesNothingAndPredictsTheResult() {
        history.expireBackup(history.takeBackup());
        List<StoredObject> before = fixture.getStore().list("").toList();
        CleanupReport planned = runCleanup(fixture.getStore(), new CleanupOptions(true, false));
        assertThat(fixture.getStore().list("")).containsExactlyElementsOf(before);
        assertThat(planned.deletedObjectCount()).isEqualTo(listStoredKeys().size());
        assertThat(runCleanup(fixture.getStore(), CleanupOptions.DEFAULT).deletedBytes())
                .isPositive()
                .isEqualTo(planned.deletedBytes());
        assertThat(listStoredKeys()).isEmpty();
    }

    @Test
    void lateWriteIsDeletedAndAnUnknownWritersObjectIsKept() {
        BackupId removed = history.takeBackup();
        history.expireBackup(removed);
        runCleanup(fixture.getStore(), CleanupOptions.DEFAULT);
        String unknownKey = ObjectKeys.createNodeKey(CatalogFixture.HOSTS.get(0), BackupId.generate(), "pack");
        fixture.getStore().put(unknownKey, new byte[1]);
        fixture.getStore().put(ObjectKeys.createNodeKey(CatalogFixture.HOSTS.get(0), removed, "pack"), new byte[1]);

        assertThat(runCleanup(fixture.getStore(), CleanupOptions.DEFAULT).unknownObjectCount())
                .isEqualTo(1);
        assertThat(listStoredKeys()).containsExactly(unknownKey);
    }

    @Test
    void unreadableManifestOfARetainedBackupStopsTheCleanup() {
        BackupId expired = history.takeBackup();
        BackupId damaged = history.takeBackup();
        history.expireBackup(expired);
        MetadataCopies.putWithCopy(
                fixture.getStore(),
                fixture.getCatalog()
                        .read()
                        .getBackup(damaged)
                        .requireResult()
                        .rootManifest()
                        .getKey(),
                new byte[1]);
        Set<String> before = listStoredKeys();

        assertThatThrownBy(() -> runCleanup(fixture.getStore(), CleanupOptions.DEFAULT))
                .hasMessageContainingAll(damaged.value(), "corrupt");
        assertThat(listStoredKeys()).isEqualTo(before);
        history.expireBackup(damaged);
        runCleanup(fixture.getStore(), CleanupOptions.DEFAULT);
        assertThat(listStoredKeys()).isEmpty();
    }

    /** Before each request, the cleanup may crash, or pause while other operations and another cleanup run. */
    private void runFaultyCleanup(Random random) {
        StoreException crash = new StoreException(StoreErrorKind.TRANSIENT, "Injected crash");
        Runnable injectFault = () -> {
            int choice = random.nextInt(100);
            if (choice == 0) {
                throw crash;
            } else if (choice < 5) {
                history.takeRandomStep();
            } else if (choice == 5) {
                runCleanup(fixture.getStore(), CleanupOptions.DEFAULT);
            }
        };
        try {
            runCleanup(createFaultyStore(injectFault), CleanupOptions.DEFAULT);
        } catch (StoreException e) {
            assertThat(e).isSameAs(crash);
        }
    }

    private ObjectStore createFaultyStore(Runnable injectFault) {
        return new ForwardingObjectStore(fixture.getStore()) {
            @Override
            public InputStream openRange(String key, long offset, long length) {
                injectFault.run();
                return super.openRange(key, offset, length);
            }

            @Override
            public Stream<StoredObject> list(String prefix) {
                injectFault.run();
                return super.list(prefix);
            }

            @Override
            public void delete(Collection<String> keys) {
                for (String key : keys) {
                    injectFault.run();
                    super.delete(List.of(key));
                }
            }
        };
    }

    private CleanupReport runCleanup(ObjectStore store, CleanupOptions options) {
        return new Cleanup(store, fixture.getCatalog(), Runnable::run).run("tester", options);
    }

    private Set<String> listStoredKeys() {
        return Stream.of(ObjectKeys.NODES_PREFIX, ObjectKeys.BACKUPS_PREFIX)
                .flatMap(fixture.getStore()::list)
                .map(StoredObject::key)
                .collect(Collectors.toSet());
    }
}
