package io.schemafence.plugin.seal;

import io.schemafence.protocol.log.SealedSstable;
import io.schemafence.protocol.log.SegmentOffset;
import java.io.File;
import java.util.Comparator;
import java.util.UUID;
import org.apache.cassandra.db.commitlog.CommitLogPosition;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.service.StorageService;

/** Describes SSTables as the seal and the journal do. */
final class SstableDescriptions {
    static final Comparator<SegmentOffset> POSITION_ORDER =
            Comparator.comparingLong(SegmentOffset::getSegmentId).thenComparingInt(SegmentOffset::getOffset);

    private SstableDescriptions() {}

    static String getName(SSTableReader sstable) {
        return new File(sstable.getFilename()).getName();
    }

    /** The description of a file that is already deleted equals no other. */
    static SealedSstable describeSstable(SSTableReader sstable) {
        File dataFile = new File(sstable.getFilename());
        return SealedSstable.newBuilder()
                .setName(dataFile.getName())
                .setFileBytes(dataFile.length())
                .setModifiedMillis(dataFile.lastModified())
                .build();
    }

    /** Returns the end of the last of the SSTable's intervals in this node's commit log, or the lowest position. */
    static SegmentOffset getCommitLogEnd(SSTableReader sstable) {
        // A file that was streamed whole or imported has another node's intervals. Offline tools record no host ID.
        UUID origin = sstable.getSSTableMetadata().originatingHostId;
        return sstable.getSSTableMetadata()
                .commitLogIntervals
                .upperBound()
                .filter(end -> origin == null || origin.equals(StorageService.instance.getLocalHostUUID()))
                .map(SstableDescriptions::convertPosition)
                .orElse(SegmentOffset.getDefaultInstance());
    }

    static SegmentOffset convertPosition(CommitLogPosition position) {
        return SegmentOffset.newBuilder()
                .setSegmentId(position.segmentId)
                .setOffset(position.position)
                .build();
    }
}
