package io.schemafence.repository.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.CatalogFixture;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.manifest.SegmentWriter;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.repair.RepairReport;
import io.schemafence.repository.repair.RepositoryRepair;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The runs (0, 10] and (10, 20] each have a pack with one byte of each of three tables. Table 0 needs both runs, table 1
 * the second, and table 2 has no base.
 */
class LogDamageTest {
    private static final HostId HOST = CatalogFixture.HOSTS.get(0);

    private final CatalogFixture fixture = new CatalogFixture();
    private final ObjectStore store = fixture.getStore();
    private final BackupId id = fixture.startBackup(TableSelection.ALL);
    private final String packPrefix = ObjectKeys.createNodeKey(HOST, id, "pack") + "-";
    private final ReferencedObjects objects = new ReferencedObjects();
    private final NodeManifest.Builder manifest =
            NodeManifest.newBuilder().setBackupId(id.value()).setHostId(HOST.toBytes());

    @BeforeEach
    void writeObjects() {
        List<DataEntry.Builder> bases = new ArrayList<>();
        for (int runIndex = 0; runIndex < 2; runIndex++) {
            String packKey = packPrefix + runIndex;
            store.put(packKey, new byte[] {0, 1, 2});
            objects.add(packKey);
            List<DataEntry.Builder> entries = new ArrayList<>();
            for (byte index = 0; index < 3; index++) {
                DataEntry.Builder entry = DataEntry.newBuilder().setKind(DataEntry.Kind.MUTATION_LOG);
                entry.addFilesBuilder()
                        .setSize(1)
                        .addExtentsBuilder()
                        .setBlob(Blobs.createReference(packKey, index, new byte[] {index}));
                entries.add(entry);
            }
            manifest.addLogRunsBuilder()
                    .setStart(10L * runIndex)
                    .setEnd(10L * runIndex + 10)
                    .setIndex(writeSegment(entries));
            bases.add(DataEntry.newBuilder()
                    .setKind(DataEntry.Kind.TABLE_BASE)
                    .setBase(TableBase.newBuilder().setReplayFrom(10L * runIndex)));
        }
        manifest.addSegmentsBuilder().setIndex(writeSegment(bases));
        manifest.addAllObjects(objects.toSeries()).getCutBuilder().setPosition(15);
    }

    @Test
    void onlyAManifestWithACutHasFormatVersion2() {
        assertThat(NodeManifests.read(store, writeManifest()).getFormatVersion())
                .isEqualTo(2);
        manifest.clearCut().clearLogRuns();
        assertThat(NodeManifests.read(store, writeManifest()).getFormatVersion())
                .isEqualTo(1);
    }

    @Test
    void runsThatEndBeforeTheCutOrHaveAGapAreNotWritten() {
        manifest.getCutBuilder().setPosition(21);
        assertThatThrownBy(this::writeManifest).hasMessageContaining("ends at position 20, before the cut at 21");
        manifest.getLogRunsBuilder(1).setStart(11).setEnd(21);
        assertThatThrownBy(this::writeManifest).hasMessageContaining("(11, 21] does not continue from position 10");
    }

    @Test
    void entryOfAnUnknownKindIsRefused() {
        manifest.addSegmentsBuilder()
                .setIndex(writeSegment(List.of(DataEntry.newBuilder().setKindValue(99))));

        assertThatThrownBy(() -> NodeManifestReader.open(store, writeManifest()).readBases())
                .hasMessageContaining("entry of kind 99");
    }

    @Test
    void verificationReadsTheReplayedRecordsOfTheSampledPacks() {
        commitBackup();

        assertThat(verifyBackup(true, 100).readBytes()).isEqualTo(3);
        assertThat(verifyBackup(true, 50).readBytes()).isIn(1L, 2L);
        assertThat(getBackup().getStatus()).isEqualTo(BackupStatus.RESTORABLE);
    }

    @Test
    void corruptRecordDamagesOnlyATableThatReplaysIt() {
        commitBackup();
        store.put(packPrefix + 0, new byte[] {0, 9, 9});
        assertThat(verifyBackup(true, 100).problems()).isEmpty();

        store.put(packPrefix + 1, new byte[] {0, 9, 9});

        assertThat(verifyBackup(true, 100).problems()).hasSize(1);
        assertThat(getBackup().getUnrestorableTables().getGlobs()).containsExactly("shop.table_1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"pack", "segment", "run"})
    void lossOfTheFirstRunDamagesOnlyTheTableThatNeedsIt(String lostPart) {
        String key = lostPart.equals("pack")
                ? packPrefix + 0
                : manifest.getLogRuns(0).getIndex().getKey();
        if (lostPart.equals("run")) {
            manifest.removeLogRuns(0);
        } else {
            store.delete(List.of(key, MetadataCopies.getCopyKey(key)));
        }
        commitBackup();

        assertThat(verifyBackup(false, 100).problems()).hasSize(1);
        assertThat(getBackup().getUnrestorableTables().getGlobs()).containsExactly("shop.table_0");
    }

    @Test
    void repairRewritesTheSegmentOfARunFromItsCopy() {
        commitBackup();
        String key = manifest.getLogRuns(1).getIndex().getKey();
        byte[] expected = store.get(key);
        store.put(key, new byte[expected.length]);

        RepairReport report =
                new RepositoryRepair(store, Clock.systemUTC(), Runnable::run).repairRepository("operator", false);

        assertThat(report.damagedBackups()).isEmpty();
        assertThat(store.get(key)).isEqualTo(expected);
    }

    private VerifyReport verifyBackup(boolean readData, double samplePercent) {
        return new BackupVerifier(store, fixture.getCatalog())
                .verifyBackup("tester", getBackup(), new VerifyOptions(readData, samplePercent, Optional.empty()));
    }

    private BackupEntry getBackup() {
        return fixture.getCatalog().read().getBackup(id);
    }

    private BlobReference writeManifest() {
        return NodeManifests.write(store, manifest.build());
    }

    private void commitBackup() {
        ClusterSchema.Builder schema = ClusterSchema.newBuilder();
        for (int index = 0; index < 3; index++) {
            schema.addTablesBuilder()
                    .setId(createTableId(index))
                    .setKeyspace("shop")
                    .setName("table_" + index);
        }
        RootManifest.Builder root = RootManifest.newBuilder()
                .setBackupId(id.value())
                .setSchema(new SchemaStore(store).write(id, schema.build(), null));
        root.addNodesBuilder().setManifest(writeManifest()).getNodeBuilder().setHostId(HOST.toBytes());
        fixture.append(CatalogFixture.createCommit(
                id, BackupStatus.RESTORABLE, List.of(), RootManifests.write(store, root.build())));
    }

    /** Entry {@code i} becomes an entry of table {@code i}. */
    private BlobReference writeSegment(List<DataEntry.Builder> entries) {
        SegmentWriter writer = new SegmentWriter();
        for (int index = 0; index < entries.size(); index++) {
            writer.addEntry(entries.get(index).setTableId(createTableId(index)).build());
        }
        String key = ObjectKeys.createNodeKey(HOST, id, "segment") + "-0";
        SegmentWriter.EncodedSegment segment = writer.encode(key);
        store.put(key, segment.bytes().toByteArray());
        store.put(MetadataCopies.getCopyKey(key), segment.bytes().toByteArray());
        objects.add(key);
        return segment.index();
    }

    private static ByteString createTableId(int index) {
        return new TableId(new UUID(1, index)).toBytes();
    }
}
