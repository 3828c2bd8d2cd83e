package io.schemafence.testkit.density;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.ObjectSeries;
import io.schemafence.protocol.format.RingNode;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.SegmentWriter;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The objects of one generated node. Its data is the last 30 of a numbered sequence of uploads, each with one segment
 * and a series of packs. The first backup writes 30 uploads, and each later one replaces the oldest: 3.3% change.
 */
final class NodeManifestGenerator {
    static final int LIVE_UPLOAD_COUNT = 30;
    static final int PACK_SIZE = 16 << 20;
    static final int TABLE_COUNT = 9_000;

    private final HostId hostId;
    private final RepositoryShape shape;
    private final List<BackupId> backupIds;
    private final int packsPerUpload;

    NodeManifestGenerator(HostId hostId, RepositoryShape shape, List<BackupId> backupIds) {
        this.hostId = hostId;
        this.shape = shape;
        this.backupIds = backupIds;
        packsPerUpload = shape.packCount() / LIVE_UPLOAD_COUNT;
    }

    static TableId getTableId(int index) {
        return new TableId(new UUID(1, index));
    }

    /** Writes the node's manifest of every backup. Only the newest backup's segments get content. */
    List<SavedNode> writeManifests(PlaceholderStore store) {
        BitSet packNumbers = new BitSet();
        packNumbers.set(0, packsPerUpload);
        List<NodeManifest> uploads = new ArrayList<>();
        for (int upload = 0; upload < backupIds.size() - 1 + LIVE_UPLOAD_COUNT; upload++) {
            store.addPlaceholders(getKeyPrefix(upload, "pack"), packsPerUpload);
            uploads.add(NodeManifest.newBuilder()
                    .addSegments(SegmentReference.newBuilder().setIndex(writeSegment(store, upload)))
                    .addObjects(ObjectSeries.newBuilder()
                            .setKeyPrefix(getKeyPrefix(upload, "pack"))
                            .setNumbers(ByteString.copyFrom(packNumbers.toByteArray())))
                    .addObjects(ObjectSeries.newBuilder()
                            .setKeyPrefix(getKeyPrefix(upload, "segment"))
                            .setNumbers(ByteString.fromHex("01")))
                    .build());
        }
        return IntStream.range(0, backupIds.size())
                .mapToObj(index ->
                        writeManifest(store, backupIds.get(index), uploads.subList(index, index + LIVE_UPLOAD_COUNT)))
                .toList();
    }

    private SavedNode writeManifest(ObjectStore store, BackupId id, List<NodeManifest> uploads) {
        NodeManifest.Builder manifest =
                NodeManifest.newBuilder().setBackupId(id.value()).setHostId(hostId.toBytes());
        uploads.forEach(manifest::mergeFrom);
        return SavedNode.newBuilder()
                .setNode(RingNode.newBuilder().setHostId(hostId.toBytes()))
                .setManifest(NodeManifests.write(store, manifest.build()))
                .build();
    }

    private BlobReference writeSegment(PlaceholderStore store, int upload) {
        String keyPrefix = getKeyPrefix(upload, "segment");
        if (upload < backupIds.size() - 1) {
            store.addPlaceholders(keyPrefix, 1);
            return BlobReference.newBuilder().setKey(keyPrefix + 0).build();
        }
        SegmentWriter writer = new SegmentWriter();
        int entryCount = shape.fileCount() / GeneratedSstables.COMPONENTS.size() / LIVE_UPLOAD_COUNT;
        for (long index = 0; index < entryCount; index++) {
            writer.addEntry(createEntry(
                    getTableId((int) ((index * TABLE_COUNT / entryCount + upload) % TABLE_COUNT)),
                    index + (long) upload * entryCount,
                    getKeyPrefix(upload, "pack") + (index * packsPerUpload / entryCount)));
        }
        SegmentWriter.EncodedSegment segment = writer.encode(keyPrefix + 0);
        MetadataCopies.putWithCopy(store, keyPrefix + 0, segment.bytes().toByteArray());
        return segment.index();
    }

    /** Hashes and fingerprints are constant, so a segment parses like a real one but takes little disk space. */
    private static DataEntry createEntry(TableId tableId, long number, String packKey) {
        Extent extent = Extent.newBuilder()
                .setBlob(BlobReference.newBuilder()
                        .setKey(packKey)
                        .setLength(PACK_SIZE / GeneratedSstables.COMPONENTS.size())
                        .setSha256(ByteString.copyFrom(new byte[32])))
                .build();
        ByteString fingerprint = ByteString.copyFrom(new byte[16]);
        DataEntry.Builder entry = DataEntry.newBuilder()
                .setTableId(tableId.toBytes())
                .setKind(DataEntry.Kind.SSTABLE)
                .setName(GeneratedSstables.getName(number));
        GeneratedSstables.COMPONENTS.forEach(component -> entry.addFiles(StoredFile.newBuilder()
                .setName(GeneratedSstables.getFileName(number, component))
                .setSize(extent.getBlob().getLength())
                .setFingerprint(fingerprint)
                .addExtents(extent)));
        return entry.build();
    }

    private String getKeyPrefix(int upload, String kind) {
        return ObjectKeys.getNodePrefix(hostId, backupIds.get(Math.max(0, upload - LIVE_UPLOAD_COUNT + 1))) + kind
                + "-u" + upload + "-";
    }
}
