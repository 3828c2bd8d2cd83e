package io.schemafence.testnode;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.io.sstable.SSTableTxnWriter;
import org.apache.cassandra.service.ActiveRepairService;
import org.apache.cassandra.utils.ByteBufferUtil;

/** Writes generated rows straight into an SSTable of a live table, without commit log, memtable and compaction. */
final class SstableInstaller {
    private SstableInstaller() {}

    /** See {@link ClusterInstallerMBean#installSstable}. */
    static void installSstable(ColumnFamilyStore table, int streamId, int payloadBytes, List<long[]> rows) {
        Map<DecoratedKey, List<Row>> partitions = new TreeMap<>();
        for (long[] row : rows) {
            partitions
                    .computeIfAbsent(table.decorateKey(ByteBufferUtil.bytes(row[0])), key -> new ArrayList<>())
                    .add(new Row(row[1], row[2]));
        }
        try (SSTableTxnWriter writer = createWriter(table, partitions.size())) {
            partitions.forEach((key, partitionRows) -> {
                PartitionUpdate.SimpleBuilder partition = PartitionUpdate.simpleBuilder(table.metadata(), key);
                partitionRows.forEach(
                        row -> partition.row(streamId, row.sequence()).add("payload", row.createPayload(payloadBytes)));
                writer.append(partition.build().unfilteredIterator());
            });
            table.addSSTables(writer.finish(true));
        }
    }

    private static SSTableTxnWriter createWriter(ColumnFamilyStore table, int partitionCount) {
        return SSTableTxnWriter.create(
                table,
                table.newSSTableDescriptor(table.getDirectories().getDirectoryForNewSSTables()),
                partitionCount,
                ActiveRepairService.UNREPAIRED_SSTABLE,
                ActiveRepairService.NO_PENDING_REPAIR,
                false,
                SerializationHeader.makeWithoutStats(table.metadata()));
    }

    private record Row(long sequence, long payloadSeed) {
        ByteBuffer createPayload(int length) {
            byte[] payload = new byte[length];
            new SplittableRandom(payloadSeed).nextBytes(payload);
            return ByteBuffer.wrap(payload);
        }
    }
}
