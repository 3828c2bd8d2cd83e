package io.schemafence.acceptance.restoredata;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupResult;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.manifest.SegmentWriter;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.file.FileObjectStore;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.util.List;
import java.util.Random;

/** Commits backups whose manifests describe more data than a test could write. */
final class OversizedBackups {
    private static final String ACTOR = "test";

    private OversizedBackups() {}

    /** Copies a backup of one node, replacing the files of each table with one of {@code tableBytes}. */
    static String commitCopy(Path repositoryDirectory, String backupId, long tableBytes) {
        ObjectStore store = new FileObjectStore(repositoryDirectory);
        Catalog catalog = new Catalog(store, Clock.systemUTC(), Runnable::run);
        BackupEntry original = catalog.read().getBackup(BackupId.parse(backupId));
        BackupId copyId = BackupId.generate(Instant.now(), new Random(1));
        // An object of a backup without a start record would look like a rollback of the catalog.
        catalog.append(
                ACTOR,
                state -> new BackupEvents.BackupStarted(
                        copyId, original.parameters(), state.owner(), ACTOR, state.selectPins(TableSelection.ALL)));
        RootManifest.Builder root = RootManifests.read(
                        store, original.requireResult().rootManifest())
                .toBuilder()
                .setBackupId(copyId.value());
        root.getNodesBuilder(0).setManifest(writeNodeManifest(store, root.build(), tableBytes));
        BackupResult result = new BackupResult(
                RootManifests.write(store, root.build()),
                BackupStatus.RESTORABLE,
                original.requireResult().schemaEpoch(),
                Coverage.ALL,
                List.of(),
                0,
                0,
                0);

        catalog.append(
                ACTOR,
                new BackupEvents.BackupCommitted(
                        copyId,
                        ACTOR,
                        result,
                        null,
                        List.of(HostId.fromBytes(root.getNodes(0).getNode().getHostId()))));
        return copyId.value();
    }

    private static BlobReference writeNodeManifest(ObjectStore store, RootManifest root, long tableBytes) {
        HostId hostId = HostId.fromBytes(root.getNodes(0).getNode().getHostId());
        String key = ObjectKeys.createNodeKey(hostId, BackupId.parse(root.getBackupId()), "segment");
        SegmentWriter writer = new SegmentWriter();
        new SchemaStore(store)
                .read(root.getSchema())
                .getTablesList()
                .forEach(table -> writer.addEntry(DataEntry.newBuilder()
                        .setTableId(table.getId())
                        .setKind(DataEntry.Kind.SSTABLE)
                        .setName("oa-1-big")
                        .addFiles(StoredFile.newBuilder()
                                .setName("oa-1-big-Data.db")
                                .setSize(tableBytes))
                        .build()));
        SegmentWriter.EncodedSegment segment = writer.encode(key);
        store.put(key, segment.bytes().toByteArray());
        return NodeManifests.write(
                store,
                NodeManifest.newBuilder()
                        .setHostId(hostId.toBytes())
                        .setBackupId(root.getBackupId())
                        .addSegments(SegmentReference.newBuilder().setIndex(segment.index()))
                        .build());
    }
}
