package io.schemafence.repository.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.repair.RepositoryRepair;
import io.schemafence.store.ObjectStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What this version does with the records and checkpoints of older and newer formats. */
class FormatEvolutionTest {
    private static final CatalogEvent PAUSE = new ControlEvents.SchedulePauseChanged(true);
    private static final String PAUSE_JSON = "{'type':'schedule_pause_changed','paused':true,'comment':'x'}";

    private final CatalogFixture fixture = new CatalogFixture();
    private final ObjectStore store = fixture.getStore();
    private final Catalog catalog = fixture.getCatalog();

    @Test
    void unknownFieldWithoutARaisedVersionStopsNobody() {
        storeNextRecord(2, 2, PAUSE_JSON);

        assertThat(catalog.confirmState().schedulePaused()).isTrue();
        assertThat(catalog.append("operator", PAUSE).position()).isEqualTo(2);
    }

    @Test
    void raisedWriterVersionStopsWritersAndDeletersButNoReader() {
        BackupId id = fixture.takeBackup(TableSelection.ALL);
        storeNextRecord(2, 6, "{'type':'future_pin'}");

        assertThat(CatalogFixture.openCatalog(store).read().backups()).containsOnlyKeys(id);
        assertThat(CatalogCodec.toJson(catalog.readRecord(3).event())
                        .path("type")
                        .asText())
                .isEqualTo("future_pin");
        assertThatThrownBy(() -> catalog.append("operator", PAUSE)).hasMessageContaining("needs a newer version");
        assertThatThrownBy(catalog::confirmState).hasMessageContaining("needs a newer version");
        assertThatThrownBy(() -> new RepositoryRepair(store, Clock.systemUTC(), Runnable::run)
                        .repairRepository("operator", false))
                .hasMessageContaining("needs a newer version");
    }

    @Test
    void raisedReaderVersionStopsReaders() {
        storeNextRecord(6, 6, PAUSE_JSON);

        assertThatThrownBy(catalog::read).hasMessageContainingAll("min_reader_version is 6", "needs a newer version");
    }

    @Test
    void formatRisesWithContinuousBackupAndNeverFalls() {
        fixture.append(new RetentionEvents.ManagerPolicyPublished("a", new ManagerPolicy(true, null, List.of())));
        IntStream.range(0, 9).forEach(index -> fixture.append(PAUSE));
        LogPolicy log = new LogPolicy(LogPolicy.DEFAULT_BASE_AGE, List.of(TableSelection.ALL));
        fixture.append(new RetentionEvents.ManagerPolicyPublished("b", new ManagerPolicy(true, null, List.of(), log)));
        fixture.append(PAUSE);

        assertThat(store.get(RecordLog.getKey(10)))
                .asString()
                .contains("\"min_reader_version\":2,\"min_writer_version\":2");
        assertThat(store.list("catalog/checkpoints/"))
                .as("at position 10, and at the upgrade")
                .hasSize(2);
        assertThat(catalog.readRecord(12).minWriterVersion()).isEqualTo(3);
        for (byte[] stored : List.of(store.get(RecordLog.getKey(11)), CatalogCodec.encodeState(catalog.read()))) {
            assertThat(stored).asString().contains("\"min_reader_version\":3", "\"min_writer_version\":3");
        }
    }

    @Test
    void formatRisesWithTheFirstCommit() {
        BackupId id = fixture.startBackup(TableSelection.ALL);
        assertThat(catalog.read().log().minWriterVersion()).isEqualTo(2);

        CatalogState state = fixture.append(CatalogFixture.createCommit(id, BackupStatus.RESTORABLE, List.of()));

        for (byte[] stored : List.of(store.get(RecordLog.getKey(state.position())), CatalogCodec.encodeState(state))) {
            assertThat(stored).asString().contains("\"min_reader_version\":5", "\"min_writer_version\":5");
        }
    }

    @Test
    void adoptionThatHoldsABackupRaisesOnlyTheWriterVersion() {
        assertThat(RecordVersions.ofEvent(new OwnershipEvents.RepositoryAdopted(CatalogFixture.CLUSTER)))
                .isEqualTo(new RecordVersions(2, 2));
        assertThat(RecordVersions.ofEvent(
                        new OwnershipEvents.RepositoryAdopted(CatalogFixture.CLUSTER, BackupId.generate())))
                .isEqualTo(new RecordVersions(2, 4));
    }

    @Test
    void checkpointOfANewerFormatIsSkipped() {
        fixture.takeBackup(TableSelection.ALL);
        store.put(
                "catalog/checkpoints/000000000002-a.json.gz",
                Checkpoints.compress(wrapJson("{'min_reader_version':6}")));

        assertThat(CatalogFixture.openCatalog(store).confirmState()).isEqualTo(catalog.read());
    }

    @Test
    void replayAcceptsARecordThatValidationRefuses() {
        BackupId id = fixture.takeBackup(TableSelection.ALL);
        fixture.append(new RetentionEvents.HoldChanged(id, true));
        assertThatThrownBy(() -> fixture.append(new RetentionEvents.BackupsExpired(List.of(id))))
                .isInstanceOf(CatalogRefusalException.class);

        storeNextRecord(2, 2, "{'type':'backups_expired','ids':['" + id + "']}");

        assertThat(catalog.confirmState().backups()).isEmpty();
    }

    @Test
    void format1RecordCountsOnlyBeforeTheFirstFormat2Record() {
        storeRecord(1, "", PAUSE_JSON);
        catalog.confirmState();
        storeRecord(2, "", PAUSE_JSON);

        assertThat(catalog.append("operator", PAUSE).position()).isEqualTo(3);
        assertThat(catalog.readRecord(3).previousSha256())
                .isEqualTo(catalog.readRecord(2).sha256());

        storeRecord(4, "", PAUSE_JSON);

        assertThatThrownBy(() -> catalog.append("operator", PAUSE)).isInstanceOf(CatalogFaultException.class);
    }

    @Test
    void formatSpecificationNamesEveryEventType() throws IOException {
        assertThat(Files.readString(Path.of("../docs/format.md")))
                .contains(EventTypes.getNames().stream()
                        .map(name -> "| `" + name + "` |")
                        .toList());
    }

    private void storeNextRecord(int minReaderVersion, int minWriterVersion, String event) {
        CatalogState state = catalog.read();
        storeRecord(
                state.position() + 1,
                "'min_reader_version':" + minReaderVersion + ",'min_writer_version':" + minWriterVersion
                        + ",'previous_sha256':'" + state.log().sha256() + "',",
                event);
    }

    private void storeRecord(long position, String fields, String event) {
        store.put(
                RecordLog.getKey(position),
                wrapJson("{" + fields + "'header':{'position':" + position
                        + ",'time':'2027-01-01T00:00:00Z','actor':'a'},'writer_token':'t','event':" + event + "}"));
    }

    private static byte[] wrapJson(String json) {
        return CatalogCodec.wrapContent(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
}
