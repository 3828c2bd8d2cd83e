package io.schemafence.plugin.memtable;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.PartitionPosition;
import org.apache.cassandra.db.RegularAndStaticColumns;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.memtable.Memtable;
import org.apache.cassandra.db.partitions.Partition;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.jspecify.annotations.Nullable;

/** One pass over a memtable that keeps taking writes. Each partition is read as of one instant. Not thread-safe. */
final class MemtableScan {
    /** Opening a slice counts its partitions without releasing the guard, so slices are small. */
    private static final long OPERATIONS_PER_SLICE = 1024;

    private final ColumnFamilyStore store;
    private final Memtable memtable;
    private final MemtableGuard guard;
    private final CaptureOutput output;
    private final LongSupplier handles;
    private final long operationCount;
    private final List<MemtableImage> images = new ArrayList<>();
    private TableMetadata table;
    private long contentBytes;

    /** The caller has acquired {@code guard}. */
    MemtableScan(
            ColumnFamilyStore store,
            Memtable memtable,
            MemtableGuard guard,
            CaptureOutput output,
            LongSupplier handles) {
        this.store = store;
        this.memtable = memtable;
        this.guard = guard;
        this.output = output;
        this.handles = handles;
        // A write is counted after it is applied and before it is acknowledged, so the scan sees all counted writes.
        operationCount = memtable.operationCount();
        table = store.metadata();
    }

    /** Returns a capture that shares the images of {@code previous}, unless that is null or has another header. */
    CapturedMemtable captureRows(@Nullable CapturedMemtable previous) throws IOException {
        var summary = memtable.getFlushSet(createBound(0), createBound(1));
        SerializationHeader header = createHeader(summary.columns(), summary.encodingStats());
        if (previous != null
                && !createHeader(summary.columns(), previous.header().stats())
                        .toComponent()
                        .equals(previous.header().toComponent())) {
            return captureRows(null);
        }
        try {
            output.getHashWriter().startRegion(guard, null);
            if (previous == null) {
                header = writeImages(header, new RowHashes(null, guard), operationCount);
            } else {
                images.addAll(previous.retainImages());
                header = writeImages(
                        previous.header(),
                        new RowHashes(previous.rowHashes(), guard),
                        operationCount - previous.operationCount());
            }
            return new CapturedMemtable(
                    store,
                    operationCount,
                    List.copyOf(images),
                    header,
                    output.getHashWriter().finishRegion(),
                    contentBytes);
        } catch (IOException | RuntimeException | Error e) {
            images.forEach(image -> image.region().release());
            throw e;
        }
    }

    /** Starts another image whenever a concurrent write or ALTER outgrows the header. Returns the last header. */
    @SuppressWarnings("ReferenceEquality") // Epochs share an unchanged TableMetadata object.
    private SerializationHeader writeImages(
            SerializationHeader initialHeader, RowHashes previousHashes, long newOperationCount) throws IOException {
        long partitionCountEstimate = Math.max(1, Math.min(newOperationCount, memtable.partitionCount()));
        SerializationHeader header = initialHeader;
        ImageWriter writer = new ImageWriter(output, previousHashes, guard, header, partitionCountEstimate);
        long sliceCount = operationCount / OPERATIONS_PER_SLICE + 1;
        for (long sliceIndex = 0; sliceIndex < sliceCount; sliceIndex++) {
            for (Partition partition : memtable.getFlushSet(
                    findSliceBound(sliceIndex, sliceCount), findSliceBound(sliceIndex + 1, sliceCount))) {
                try (UnfilteredRowIterator rows = partition.unfilteredIterator()) {
                    // Both are read after the rows were fixed, so they describe every cell of them.
                    RegularAndStaticColumns columns = partition.columns();
                    if (EncodingDefects.isNegative(rows.partitionLevelDeletion())) {
                        // The image replaces it with row deletions, of which that of the static row needs a static
                        // column.
                        columns = columns.mergeTo(rows.metadata().regularAndStaticColumns());
                    }
                    TableMetadata currentTable = store.metadata();
                    if (currentTable != table || !header.columns().includes(columns)) {
                        finishImage(writer);
                        table = currentTable;
                        header = createHeader(header.columns().mergeTo(columns), header.stats());
                        writer = new ImageWriter(output, previousHashes, guard, header, partitionCountEstimate);
                    }
                    writer.writePartition(rows);
                }
            }
        }
        finishImage(writer);
        return header;
    }

    private void finishImage(ImageWriter writer) throws IOException {
        contentBytes += writer.getOmittedBytes();
        writer.finishImage(handles.getAsLong(), memtable.getMemtableId()).ifPresent(image -> {
            images.add(image);
            contentBytes += image.region().getLength();
        });
    }

    /** A memtable remembers each column as it first saw it, but a user type may have gained fields since. */
    private SerializationHeader createHeader(RegularAndStaticColumns columns, EncodingStats stats) {
        RegularAndStaticColumns.Builder newest = RegularAndStaticColumns.builder();
        for (ColumnMetadata column : columns) {
            ColumnMetadata current = table.getColumn(column.name);
            newest.add(
                    current != null && current.kind == column.kind && current.isComplex() == column.isComplex()
                            ? current
                            : column);
        }
        return new SerializationHeader(true, table, newest.build(), stats);
    }

    /** Returns null for the two ends of the ring. */
    private static @Nullable PartitionPosition findSliceBound(long sliceIndex, long sliceCount) {
        return sliceIndex == 0 || sliceIndex == sliceCount
                ? null
                : createBound(Long.MIN_VALUE + sliceIndex * Long.divideUnsigned(-1, sliceCount));
    }

    private static PartitionPosition createBound(long token) {
        return new Murmur3Partitioner.LongToken(token).maxKeyBound();
    }
}
