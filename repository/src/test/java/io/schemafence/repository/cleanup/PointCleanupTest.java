package io.schemafence.repository.cleanup;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.backup.RecoveryWindow;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogFixture;
import io.schemafence.repository.catalog.Pins;
import io.schemafence.repository.catalog.PointEvents;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.store.MeteredObjectStore;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cost of a window of 24 hourly series with 120 generated points each. Only the oldest series has its node manifests. */
class PointCleanupTest {
    private static final int NODE_COUNT = 120;
    private static final int POINTS_PER_SERIES = 120;

    private final Random random = new Random(1);
    private final CatalogFixture fixture = new CatalogFixture();
    private final ObjectStore store = fixture.getStore();
    private final MeteredObjectStore meteredStore = new MeteredObjectStore(store);
    private final List<SessionId> seriesIds = new ArrayList<>();

    @BeforeEach
    void storeWindow() {
        BackupId backupId = new RandomHistory(fixture, random).takeBackup();
        new Cleanup(store, fixture.getCatalog(), Runnable::run).run("tester", CleanupOptions.DEFAULT);
        BackupEntry backup = fixture.getCatalog().read().getBackup(backupId);
        for (int hour = 0; hour < 24; hour++) {
            SessionId seriesId = SessionId.generate(Instant.ofEpochSecond(3_600L * hour), random);
            seriesIds.add(seriesId);
            fixture.append(new PointEvents.SeriesOpened(
                    seriesId, TableSelection.ALL, new Pins(List.of(backupId), List.of(), List.of())));
            for (int index = 0; index < POINTS_PER_SERIES; index++) {
                BackupId id =
                        BackupId.generatePoint(seriesId, seriesId.getTime().plusSeconds(30L * index), random);
                new RecoveryPoints(store)
                        .writePoint(
                                seriesId,
                                new BackupEntry(
                                        id,
                                        backup.parameters(),
                                        backup.start(),
                                        backup.end(),
                                        backup.result(),
                                        null,
                                        null));
            }
        }
        IntStream.range(0, NODE_COUNT * POINTS_PER_SERIES)
                .forEach(index -> store.put(
                        ObjectKeys.createNodeKey(
                                new HostId(new UUID(0, 1 + index % NODE_COUNT)), seriesIds.get(0), "point"),
                        new byte[1]));
    }

    @Test
    void expiryOfASeriesTakesAFewRequestsForEachNode() {
        fixture.append(new PointEvents.SeriesExpired(seriesIds.subList(0, 1)));

        CleanupReport report = new Cleanup(meteredStore, CatalogFixture.openCatalog(meteredStore), Runnable::run)
                .run("tester", CleanupOptions.DEFAULT);

        System.out.println("Requests of the cleanup: " + meteredStore.getRequestCount());
        assertThat(report.deletedObjectCount()).isEqualTo((NODE_COUNT + 1) * POINTS_PER_SERIES);
        assertThat(meteredStore.getRequestCount()).isLessThan(5L * NODE_COUNT);
    }

    @Test
    void listingOfTheWindowTakesFiveRequests() {
        RecoveryWindow window = RecoveryWindow.readListing(
                        meteredStore, fixture.getCatalog().read())
                .recoveryWindow();

        assertThat(window.pointCount()).isEqualTo(2_880);
        assertThat(window.gaps()).isEmpty();
        assertThat(meteredStore.getRequestCount()).isEqualTo(5);
    }
}
