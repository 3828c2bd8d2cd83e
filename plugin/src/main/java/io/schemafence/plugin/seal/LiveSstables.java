package io.schemafence.plugin.seal;

import io.schemafence.plugin.replica.SstableInventory;
import io.schemafence.protocol.log.SealedSstable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.utils.concurrent.Refs;

/** A table's SSTables at one moment, by their descriptions. It holds no references. */
record LiveSstables(long timeMillis, Map<SealedSstable, SSTableReader> readers) {
    /** Returns empty if a concurrent compaction has released one of the SSTables. */
    static Optional<LiveSstables> tryRead(ColumnFamilyStore store) throws IOException {
        long timeMillis = System.currentTimeMillis();
        try (Refs<SSTableReader> sstables = Refs.tryRef(store.getSSTables(SSTableSet.CANONICAL))) {
            if (sstables == null) {
                return Optional.empty();
            }
            Map<SealedSstable, SSTableReader> readers = new HashMap<>();
            for (SSTableReader sstable : sstables) {
                readers.put(describeSstable(sstable), sstable);
            }
            return Optional.of(new LiveSstables(timeMillis, readers));
        }
    }

    private static SealedSstable describeSstable(SSTableReader sstable) throws IOException {
        Path dataFile = Path.of(sstable.getFilename());
        BasicFileAttributes attributes = Files.readAttributes(dataFile, BasicFileAttributes.class);
        SealedSstable.Builder sealed = SealedSstable.newBuilder()
                .setName(dataFile.getFileName().toString())
                .setFileBytes(attributes.size())
                .setModifiedMillis(attributes.lastModifiedTime().toMillis())
                .setContentBytes(sstable.onDiskSizeForPartitionPositions(
                        List.of(new SSTableReader.PartitionPositionBounds(0, sstable.uncompressedLength()))));
        SstableInventory.getLocalIntervals(sstable)
                .upperBound()
                .ifPresent(bound -> sealed.setCommitLogSegment(bound.segmentId).setCommitLogOffset(bound.position));
        if (sstable.mayHaveTombstones()) {
            sealed.setMaxTombstoneTimestamp(sstable.getMaxTimestamp());
        }
        return sealed.build();
    }
}
