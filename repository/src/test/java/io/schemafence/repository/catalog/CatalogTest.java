package io.schemafence.repository.catalog;

import static io.schemafence.protocol.selection.TableSelection.ALL;
import static io.schemafence.repository.catalog.CatalogFixture.openCatalog;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.MeteredObjectStore;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import io.schemafence.store.file.FileObjectStore;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogTest {
    private final CatalogFixture fixture = new CatalogFixture();
    private final ObjectStore store = fixture.getStore();

    @Test
    void concurrentWritersEachSeeTheStateBeforeTheirRecord(@TempDir Path directory) {
        IntStream.range(0, 8).parallel().forEach(writer -> {
            Catalog catalog = openCatalog(new FileObjectStore(directory));
            for (int index = 0; index < 10; index++) {
                catalog.append(
                        "writer",
                        state -> new ControlEvents.RateLimitChanged(
                                Objects.requireNonNullElse(state.rateLimitBytesPerSecond(), 0L) + 1));
            }
        });
        assertThat(openCatalog(new FileObjectStore(directory)).read().rateLimitBytesPerSecond())
                .isEqualTo(80);
    }

    @Test
    void staleWriterValidatesAgainAfterLosingTheRace() {
        BackupId id = fixture.startBackup(ALL);
        Catalog stale = openCatalog(store);
        stale.read();
        fixture.append(new BackupEvents.BackupAborted(id, null, CatalogFixture.REASON, List.of()));
        assertThatThrownBy(
                        () -> stale.append("late", CatalogFixture.createCommit(id, BackupStatus.RESTORABLE, List.of())))
                .hasMessageContaining("is not running");
        assertThat(stale.read().getBackup(id).getStatus()).isEqualTo(BackupStatus.FAILED);
    }

    @Test
    void staleStateDoesNotRefuseAValidRecord() {
        Catalog stale = openCatalog(store);
        stale.read();
        BackupId id = fixture.takeBackup(ALL);
        assertThat(stale.append("operator", new RetentionEvents.HoldChanged(id, true))
                        .holds())
                .containsExactly(id);
        assertThat(stale.readRecord(3).header().actor()).isEqualTo("operator");
    }

    @Test
    void uncontendedAppendIsThreeRequests() {
        fixture.takeBackup(ALL);
        MeteredObjectStore metered = new MeteredObjectStore(store);
        Catalog catalog = openCatalog(metered);
        catalog.confirmState();
        long requestCountBefore = metered.getRequestCount();

        catalog.append("operator", new ControlEvents.SchedulePauseChanged(true));

        assertThat(metered.getRequestCount() - requestCountBefore).isEqualTo(3);
    }

    @Test
    void runningWriterCommitsNothingToAnEmptiedRepository() {
        BackupId id = fixture.startBackup(ALL);
        store.delete(store.list("").map(StoredObject::key).toList());
        assertThatThrownBy(() -> fixture.append(CatalogFixture.createCommit(id, BackupStatus.RESTORABLE, List.of())))
                .hasMessageContaining("has disappeared");
        assertThat(store.list("")).isEmpty();
    }

    @Test
    void coldReadOf720BackupsLeavesOneOf20RequestsForTheDescriptor() {
        IntStream.range(0, 720).forEach(index -> fixture.takeBackup(ALL));
        for (int index = 0; index < 13; index++) {
            CatalogState expected = fixture.append(new ControlEvents.SchedulePauseChanged(true));
            MeteredObjectStore metered = new MeteredObjectStore(store);
            assertThat(openCatalog(metered).read()).isEqualTo(expected);
            assertThat(metered.getRequestCount()).isLessThanOrEqualTo(19);
        }
    }

    @Test
    void corruptCheckpointsOnlyCostRequests() {
        IntStream.range(0, 30).forEach(index -> fixture.takeBackup(ALL));
        List<StoredObject> checkpoints = store.list("catalog/checkpoints/").toList();
        assertThat(checkpoints).hasSize(3);
        checkpoints.forEach(checkpoint -> store.put(checkpoint.key(), new byte[20]));
        assertThat(openCatalog(store).read()).isEqualTo(fixture.getCatalog().read());
    }

    @Test
    void deletedRecordIsNotTakenForTheEndOfTheLog() {
        fixture.takeBackup(ALL);
        fixture.takeBackup(ALL);
        store.delete(List.of(RecordLog.getKey(2), RecordLog.getMirrorKey(2)));
        assertThatThrownBy(() -> openCatalog(store).append("operator", new ControlEvents.SchedulePauseChanged(true)))
                .hasMessageContaining(RecordLog.getKey(2) + " was deleted");
    }

    @Test
    void unknownRecordTypeStopsEveryReader() {
        String json =
                "{\"header\":{\"position\":1,\"time\":\"2027-01-01T00:00:00Z\",\"actor\":\"a\"},\"writer_token\":\"t\",\"event\":{\"type\":\"future_pin\"}}";
        store.put(RecordLog.getKey(1), CatalogCodec.wrapContent(json.getBytes(StandardCharsets.UTF_8)));
        assertThatThrownBy(() -> openCatalog(store).read()).hasMessageContainingAll("newer version", "future_pin");
    }

    @Property(seed = "11", tries = 200)
    void everyFlippedBitOfARecordIsDetected(@ForAll String actor, @ForAll @IntRange(min = 0) int bitIndex) {
        RecordHeader header = new RecordHeader(1, Instant.EPOCH, actor);
        CatalogEvent event = fixture.createStart(ALL, CatalogFixture.CLUSTER, null);
        byte[] stored = CatalogCodec.encodeRecord(header, event, "", null, 1, "token")
                .bytes()
                .toByteArray();
        assertThat(CatalogCodec.decodeRecord("key", stored))
                .extracting(CatalogRecord::header, CatalogRecord::event)
                .containsExactly(header, event);
        stored[bitIndex / 8 % stored.length] ^= (byte) (1 << (bitIndex % 8));
        assertThatThrownBy(() -> CatalogCodec.decodeRecord("key", stored)).isInstanceOf(CorruptObjectException.class);
    }

    @Test
    void heartbeatChangesOnlyItsSendersVersion() {
        Heartbeats heartbeats = new Heartbeats(store);
        heartbeats.sendHeartbeat("host.example-1");
        heartbeats.sendHeartbeat("other");
        Map<String, String> before = heartbeats.readVersions();
        heartbeats.sendHeartbeat("other");
        assertThat(heartbeats.readVersions())
                .containsEntry("host.example-1", before.get("host.example-1"))
                .doesNotContainEntry("other", before.get("other"));
        heartbeats.removeSender("other");
        assertThat(store.list("")).hasSize(1);
    }
}
