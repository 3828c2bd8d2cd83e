package io.schemafence.repository.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.ArchivingObjectStore;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.CatalogFixture;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.manifest.SegmentWriter;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One pack holds one byte of each of two tables, and all backups share it and its segment. */
class DamageRecorderTest {
    private static final HostId HOST = CatalogFixture.HOSTS.get(0);

    private final CatalogFixture fixture = new CatalogFixture();
    private final ObjectStore store = fixture.getStore();
    private final DamageRecorder recorder = new DamageRecorder(store, fixture.getCatalog());
    private final BackupId first = fixture.startBackup(TableSelection.ALL);
    private final String packKey = ObjectKeys.createNodeKey(HOST, first, "pack") + "-0";
    private BlobReference segmentIndex;
    private SchemaReference schema;
    private boolean embedsManifests;

    @BeforeEach
    void commitFirstBackup() {
        store.put(packKey, new byte[] {0, 1});
        ClusterSchema.Builder tables = ClusterSchema.newBuilder();
        SegmentWriter writer = new SegmentWriter();
        for (byte index = 0; index < 2; index++) {
            tables.addTablesBuilder()
                    .setId(createTableId(index).toBytes())
                    .setKeyspace("shop")
                    .setName("table_" + index);
            DataEntry.Builder entry =
                    DataEntry.newBuilder().setTableId(createTableId(index).toBytes());
            entry.addFilesBuilder()
                    .setSize(1)
                    .addExtentsBuilder()
                    .setBlob(Blobs.createReference(packKey, index, new byte[] {index}));
            writer.addEntry(entry.build());
        }
        SegmentWriter.EncodedSegment segment = writer.encode(ObjectKeys.createNodeKey(HOST, first, "segment") + "-0");
        segmentIndex = segment.index();
        store.put(segmentIndex.getKey(), segment.bytes().toByteArray());
        schema = new SchemaStore(store).write(first, tables.build(), null);
        commitBackup(first, ByteString.EMPTY);
    }

    @Test
    void corruptByteMarksOnlyItsTableInTheBackupsThatNeedIt() {
        BackupId second = commitBackup(fixture.startBackup(TableSelection.ALL), ByteString.EMPTY);
        BackupId withoutEntry =
                commitBackup(fixture.startBackup(TableSelection.ALL), ByteString.copyFrom(new byte[] {0b10}));
        corruptSecondTable();

        CatalogState state = fixture.getCatalog().read();
        for (BackupId id : List.of(first, second)) {
            assertThat(state.getBackup(id).getUnrestorableTables().getGlobs()).containsExactly("shop.table_1");
        }
        assertThat(getStatus(withoutEntry)).isEqualTo(BackupStatus.RESTORABLE);
        BackupDamage damage = DamageScanner.readDamage(store, state, state.getBackup(second));
        assertThat(damage.getDamagedHosts(createTableId(0))).isEmpty();
        assertThat(damage.getDamagedHosts(createTableId(1))).containsExactly(HOST);
    }

    @Test
    void runningBackupThatReusedTheObjectIsCommittedAsDamaged() {
        BackupId running = fixture.startBackup(TableSelection.ALL);
        corruptSecondTable();
        assertThat(getStatus(commitBackup(running, ByteString.EMPTY))).isEqualTo(BackupStatus.DAMAGED);
    }

    @Test
    void wrongOrRepeatedReportWritesNothing() {
        long position = fixture.getCatalog().read().position();
        recorder.recordDamage("tester", List.of(packKey));
        assertThat(fixture.getCatalog().read().position()).isEqualTo(position);

        corruptSecondTable();
        recorder.recordDamage("tester", List.of(packKey));
        assertThat(fixture.getCatalog().read().position()).isEqualTo(position + 1);
    }

    @Test
    void embeddedNodeManifestThatIsCorruptInBothCopiesIsDamage() {
        embedsManifests = true;
        BackupId id = commitBackup(fixture.startBackup(TableSelection.ALL), ByteString.EMPTY);
        String rootKey = fixture.getCatalog()
                .read()
                .getBackup(id)
                .requireResult()
                .rootManifest()
                .getKey();
        byte[] content = store.get(rootKey);
        content[10]++;

        store.put(rootKey, content);
        recorder.recordDamage("tester", List.of(rootKey));
        assertThat(getStatus(id)).isEqualTo(BackupStatus.RESTORABLE);

        store.put(MetadataCopies.getCopyKey(rootKey), content);
        recorder.recordDamage("tester", List.of(rootKey));
        assertThat(getStatus(id)).isEqualTo(BackupStatus.DAMAGED);
        assertThat(getStatus(first)).isEqualTo(BackupStatus.RESTORABLE);
    }

    @Test
    void corruptPackMarksABackupWithAnEmbeddedNodeManifest() {
        embedsManifests = true;
        BackupId id = commitBackup(fixture.startBackup(TableSelection.ALL), ByteString.EMPTY);

        corruptSecondTable();

        assertThat(fixture.getCatalog()
                        .read()
                        .getBackup(id)
                        .getUnrestorableTables()
                        .getGlobs())
                .containsExactly("shop.table_1");
    }

    @Test
    void missingSegmentAffectsAllTables() {
        store.delete(List.of(segmentIndex.getKey()));
        recorder.recordDamage("tester", List.of(segmentIndex.getKey()));
        assertThat(fixture.getCatalog().read().getBackup(first).hasRestorableTables())
                .isFalse();
    }

    @Test
    void verificationMarksEveryBackupThatNeedsAnArchivedPackUntilItIsRestored() {
        BackupId second = commitBackup(fixture.startBackup(TableSelection.ALL), ByteString.EMPTY);
        ArchivingObjectStore archive = new ArchivingObjectStore(store);
        archive.archiveObject(packKey);

        assertThat(verifyFirstBackup(archive, false).problems()).singleElement().satisfies(problem -> {
            assertThat(problem.detail()).contains(packKey, "archive storage class");
            assertThat(problem.tableIds()).hasSize(2);
        });
        assertThat(List.of(first, second)).map(this::getStatus).containsOnly(BackupStatus.DAMAGED);

        archive.restoreObject(packKey);

        assertThat(verifyFirstBackup(archive, true).readBytes()).isEqualTo(2);
        assertThat(List.of(first, second)).map(this::getStatus).containsOnly(BackupStatus.RESTORABLE);
    }

    private VerifyReport verifyFirstBackup(ObjectStore source, boolean readData) {
        return new BackupVerifier(source, fixture.getCatalog())
                .verifyBackup(
                        "tester",
                        fixture.getCatalog().read().getBackup(first),
                        new VerifyOptions(readData, 100, Optional.empty()));
    }

    private void corruptSecondTable() {
        store.put(packKey, new byte[] {0, 9});
        recorder.recordDamage("tester", List.of(packKey));
    }

    private BackupStatus getStatus(BackupId id) {
        return fixture.getCatalog().read().getBackup(id).getStatus();
    }

    private BackupId commitBackup(BackupId id, ByteString deadEntries) {
        NodeManifest.Builder manifest = NodeManifest.newBuilder()
                .setBackupId(id.value())
                .setHostId(HOST.toBytes())
                .addAllObjects(ReferencedObjects.ofKeys(List.of(packKey, segmentIndex.getKey()))
                        .toSeries());
        manifest.addSegmentsBuilder().setIndex(segmentIndex).setDeadEntries(deadEntries);
        RootManifest.Builder root =
                RootManifest.newBuilder().setBackupId(id.value()).setSchema(schema);
        root.addNodesBuilder()
                .setManifest(NodeManifests.write(store, manifest.build()))
                .getNodeBuilder()
                .setHostId(HOST.toBytes());
        recorder.appendCommit((BackupEvents.BackupCommitted) CatalogFixture.createCommit(
                id,
                BackupStatus.RESTORABLE,
                List.of(),
                RootManifests.writeWithNodes(
                                store,
                                id,
                                root.build(),
                                embedsManifests
                                        ? Map.of(
                                                HOST.toBytes(),
                                                ByteString.copyFrom(NodeManifests.encodeManifest(manifest.build())))
                                        : Map.of())
                        .reference()));
        return id;
    }

    private static TableId createTableId(int index) {
        return new TableId(new UUID(1, index));
    }
}
