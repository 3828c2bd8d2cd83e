package io.schemafence.repository.cleanup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.CatalogFixture;
import io.schemafence.repository.catalog.ControlEvents;
import io.schemafence.repository.catalog.Pins;
import io.schemafence.repository.catalog.PointEvents;
import io.schemafence.repository.catalog.PointSeries;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.retention.Expiry;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import io.schemafence.store.UnknownOutcomeException;
import java.net.SocketException;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cleanup while series of recovery points pin what an operator has expired. */
class PinnedBackupCleanupTest {
    private static final HostId HOST_ID = CatalogFixture.HOSTS.get(0);

    private final Random random = new Random(1);
    private final CatalogFixture fixture = new CatalogFixture();
    private final ObjectStore store = fixture.getStore();
    private final RandomHistory history = new RandomHistory(fixture, random);
    private boolean isClusterIntact = true;
    private boolean resetsLargeWrites;
    private List<SessionId> seriesOutsideWindow = List.of();
    private String refusalMessage = "No space left on device";

    @ParameterizedTest
    @ValueSource(strings = {"backups/", "nodes/"})
    void pointsAreReadInPlaceOfAnExpiredBackupWhoseManifestsAreLost(String lostPrefix) {
        BackupId olderId = history.takeBackup();
        BackupId pinnedId = history.takeBackup();
        SessionId seriesId = openSeries(pinnedId);
        String neededKey = ObjectKeys.getNodePrefix(HOST_ID, olderId) + "pack-a-0";
        String unusedKey = ObjectKeys.getNodePrefix(HOST_ID, olderId) + "pack-a-1";
        writeUnpublishedPoint(seriesId, neededKey);
        store.delete(history.streamKeys(pinnedId)
                .filter(key -> key.startsWith(lostPrefix) && !ObjectKeys.hasKind(key, "pack"))
                .toList());
        history.expireBackup(olderId);
        Cleanup cleanup = new Cleanup(store, fixture.getCatalog(), Runnable::run);
        assertThatThrownBy(() -> cleanup.run("tester", CleanupOptions.DEFAULT))
                .isInstanceOf(UnreadableManifestException.class);

        history.expireBackup(pinnedId);
        cleanup.run("tester", CleanupOptions.DEFAULT);

        assertThat(store.find(neededKey)).isPresent();
        assertThat(store.find(unusedKey)).isEmpty();
        assertThat(fixture.getCatalog().read().pointSeries())
                .filteredOn(series -> series.pins().backups().contains(pinnedId))
                .extracting(PointSeries::open)
                .containsExactly(false);
    }

    @Test
    void fullStoreLosesItsOldestSeriesUntilItHasSpace() {
        BackupId largeId = history.takeBackup();
        openSeries(largeId);
        openSeries(largeId);
        BackupId newerId = history.takeBackup();
        List<SessionId> expectedIds = List.of(openSeries(newerId), openSeries(newerId));

        CleanupReport report = expireInFullStore(largeId);

        assertThat(fixture.getCatalog().read().pointSeries())
                .extracting(PointSeries::id)
                .isEqualTo(expectedIds);
        assertThat(report.expiredSeriesCount()).isEqualTo(2);
    }

    @Test
    void expiryOfAPointNamesHowPointsExpire() {
        BackupId pointId = BackupId.generatePoint(openSeries(history.takeBackup()), Instant.EPOCH, random);

        assertThatThrownBy(() -> new Expiry(fixture.getCatalog()).expireBackups("tester", List.of(pointId), false))
                .hasMessageContaining("continuous.window");
    }

    @Test
    void fullStoreKeepsItsPointsWhileANodeMayHaveLostData() {
        BackupId largeId = history.takeBackup();
        openSeries(largeId);
        isClusterIntact = false;

        assertThatThrownBy(() -> expireInFullStore(largeId)).hasMessageContaining("may have lost data");

        assertThat(fixture.getCatalog().read().pointSeries()).hasSize(1);
    }

    @Test
    void quotaThatStillCountsTheDeletedObjectsCostsNoPoint() {
        refusalMessage = "Bucket quota exceeded";
        BackupId pinnedId = history.takeBackup();
        openSeries(pinnedId);

        expireInFullStore(pinnedId);

        assertThat(fixture.getCatalog().read().pointSeries()).hasSize(1);
    }

    @Test
    void fullStoreLosesItsOpenSeriesLast() {
        BackupId largeId = history.takeBackup();
        openSeries(largeId);

        expireInFullStore(largeId);

        assertThat(store.list(ObjectKeys.NODES_PREFIX)).isEmpty();
    }

    @Test
    void fullStoreKeepsItsPointsWhileSchedulesArePaused() {
        BackupId largeId = history.takeBackup();
        openSeries(largeId);
        fixture.append(new ControlEvents.SchedulePauseChanged(true));

        expireInFullStore(largeId);

        assertThat(fixture.getCatalog().read().pointSeries()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fullBucketLosesTheSeriesOutsideAShortenedWindowUntilItHasSpace(boolean resetsConnections) {
        refusalMessage = "Bucket quota exceeded";
        resetsLargeWrites = resetsConnections;
        BackupId largeId = history.takeBackup();
        SessionId oldestSeriesId = openSeries(largeId);
        BackupId newerId = history.takeBackup();
        List<SessionId> expectedIds = List.of(openSeries(newerId), openSeries(newerId));
        seriesOutsideWindow = List.of(oldestSeriesId, expectedIds.get(0));

        CleanupReport report = expireInFullStore(largeId);

        assertThat(fixture.getCatalog().read().pointSeries())
                .extracting(PointSeries::id)
                .isEqualTo(expectedIds);
        assertThat(report.storeFull()).isFalse();
    }

    @Test
    void bucketThatStaysFullKeepsItsWindowAndIsReported() {
        refusalMessage = "Bucket quota exceeded";
        BackupId largeId = history.takeBackup();
        seriesOutsideWindow = List.of(openSeries(largeId));
        SessionId expectedId = openSeries(largeId);

        CleanupReport report = expireInFullStore(largeId);

        assertThat(fixture.getCatalog().read().pointSeries())
                .extracting(PointSeries::id)
                .containsExactly(expectedId);
        assertThat(report.storeFull()).isTrue();
    }

    /** journal/full-store-keeps-window.md */
    @Test
    @ExpectedFailure("series that a full bucket has expired")
    void fullBucketLosesItsOldestSeries() {
        refusalMessage = "Storage backend has reached its minimum free drive threshold";
        BackupId largeId = history.takeBackup();
        openSeries(largeId);
        SessionId newerSeriesId = openSeries(history.takeBackup());

        CleanupReport report = expireInFullStore(largeId);

        assertThat(fixture.getCatalog().read().pointSeries())
                .extracting(PointSeries::id)
                .contains(newerSeriesId);
        assertThat(report.expiredSeriesCount())
                .as("series that a full bucket has expired")
                .isOne();
    }

    /** Runs an operator's cleanup on a store that is full while it has the root manifest of {@code id}. */
    @CanIgnoreReturnValue
    private CleanupReport expireInFullStore(BackupId id) {
        String rootKey = fixture.getCatalog()
                .read()
                .getBackup(id)
                .requireResult()
                .rootManifest()
                .getKey();
        ObjectStore fullStore = new ForwardingObjectStore(store) {
            @Override
            public void put(String key, ObjectContent content) {
                if (resetsLargeWrites && content.getLength() > 1 << 20) {
                    throw new UnknownOutcomeException(key, new SocketException("Connection reset"));
                }
                if (findSize(rootKey).isPresent()) {
                    throw new StoreException(StoreErrorKind.FULL, refusalMessage);
                }
                super.put(key, content);
            }
        };
        history.expireBackup(id);
        return new Cleanup(fullStore, fixture.getCatalog(), Runnable::run)
                .runOnRequest("tester", CleanupOptions.DEFAULT, state -> isClusterIntact, state -> seriesOutsideWindow);
    }

    @CanIgnoreReturnValue
    private SessionId openSeries(BackupId pinnedId) {
        SessionId id = SessionId.generate(Instant.EPOCH, random);
        fixture.append(new PointEvents.SeriesOpened(
                id, TableSelection.ALL, new Pins(List.of(pinnedId), List.of(), List.of())));
        return id;
    }

    private void writeUnpublishedPoint(SessionId seriesId, String packKey) {
        String id = BackupId.generatePoint(seriesId, Instant.EPOCH, random).value();
        NodeManifest manifest = NodeManifest.newBuilder()
                .setBackupId(id)
                .setHostId(HOST_ID.toBytes())
                .addAllObjects(ReferencedObjects.ofKeys(List.of(packKey)).toSeries())
                .build();
        RootManifest.Builder root = RootManifest.newBuilder().setBackupId(id);
        root.addNodesBuilder()
                .setManifest(NodeManifests.writeForPoint(store, seriesId, manifest))
                .getNodeBuilder()
                .setHostId(HOST_ID.toBytes());
        var unused = RootManifests.write(store, seriesId, root.build());
    }
}
