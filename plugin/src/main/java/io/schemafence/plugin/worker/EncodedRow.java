package io.schemafence.plugin.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.LivenessInfo;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.TypeSizes;
import org.apache.cassandra.db.rows.BufferCell;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.ColumnData;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredSerializer;
import org.apache.cassandra.io.sstable.metadata.MetadataCollector;
import org.apache.cassandra.io.util.DataInputBuffer;
import org.apache.cassandra.io.util.DataOutputPlus;
import org.apache.cassandra.utils.BiLongAccumulator;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.jspecify.annotations.Nullable;

/**
 * A row whose cells stay in the bytes of its source, from which {@link RowTranscoder} copies them. Only the times, which are
 * relative to a header, and the subset of the columns are encoded again. Cassandra's merge passes a row that has one version on
 * untouched, and decodes any other. So this decides no reconciliation. See journal/log-transcoder.md.
 */
final class EncodedRow extends LazyRow {
    private static final int ORDINARY_FLAGS =
            UnfilteredSerializer.HAS_TIMESTAMP | UnfilteredSerializer.HAS_TTL | UnfilteredSerializer.HAS_ALL_COLUMNS;

    private final RowFormat format;
    private final EncodingStats stats;
    private final Clustering<?> clustering;
    private final int flags;
    private final byte[] bytes;
    private final int bodyStart;
    private LivenessInfo liveness = LivenessInfo.EMPTY;
    private long columns;
    private int cellsStart;
    private int end;

    /** False if no cell has a time of its own, as after an {@code INSERT} without nulls. The cells then need no change. */
    private boolean hasCellTimes;

    private long maxTimestamp = Long.MIN_VALUE;
    private long maxLocalDeletionTime;
    private @Nullable Row decoded;

    private EncodedRow(RowFormat format, EncodingStats stats, Clustering<?> clustering, int flags, ByteCursor input) {
        this.format = format;
        this.stats = stats;
        this.clustering = clustering;
        this.flags = flags;
        bytes = input.getBytes();
        bodyStart = input.getPosition();
    }

    /** Returns whether an entry with these flags is a regular row without a deletion of itself or of a collection. */
    static boolean acceptsFlags(int flags) {
        return (flags & ~ORDINARY_FLAGS) == 0
                && (UnfilteredSerializer.hasTimestamp(flags) || !UnfilteredSerializer.hasTTL(flags));
    }

    /**
     * Moves {@code input} past the body of a row with accepted {@code flags}. Returns null, with {@code input} anywhere, if the row
     * is empty or has a value that Cassandra would correct or reject. The array must not change afterwards.
     */
    static @Nullable EncodedRow scanBody(
            RowFormat format, EncodingStats stats, Clustering<?> clustering, int flags, ByteCursor input)
            throws IOException {
        EncodedRow row = new EncodedRow(format, stats, clustering, flags, input);
        return row.scanLiveness(input) && row.scanCells(input) ? row : null;
    }

    private boolean scanLiveness(ByteCursor input) throws IOException {
        if (!UnfilteredSerializer.hasTimestamp(flags)) {
            return true;
        }
        maxTimestamp = input.readVint() + stats.minTimestamp;
        int ttl = LivenessInfo.NO_TTL;
        long expirationTime = LivenessInfo.NO_EXPIRATION_TIME;
        if (UnfilteredSerializer.hasTTL(flags)) {
            ttl = input.readVint32() + stats.minTTL;
            expirationTime = input.readVint32() + stats.minLocalDeletionTime;
            if (ttl == LivenessInfo.NO_TTL || !CellCursor.areOrdinaryTimes(ttl, expirationTime)) {
                return false;
            }
            maxLocalDeletionTime = expirationTime;
        }
        liveness = LivenessInfo.withExpirationTime(maxTimestamp, ttl, expirationTime);
        return !liveness.isEmpty();
    }

    private boolean scanCells(ByteCursor input) throws IOException {
        long missingColumns = UnfilteredSerializer.hasAllColumns(flags) ? 0 : input.readVint();
        if ((missingColumns & ~format.getAllColumns()) != 0) {
            return false;
        }
        columns = format.getAllColumns() & ~missingColumns;
        cellsStart = input.getPosition();
        CellCursor cell = new CellCursor(format, stats, liveness, columns, input);
        while (cell.moveToNext()) {
            if (!cell.isOrdinary()) {
                return false;
            }
            hasCellTimes |= cell.hasOwnTimestamp() || cell.hasOwnDeletionTime();
            maxTimestamp = Math.max(maxTimestamp, cell.getTimestamp());
            if (cell.hasOwnDeletionTime()) {
                maxLocalDeletionTime = Math.max(maxLocalDeletionTime, cell.getLocalDeletionTime());
            }
        }
        end = input.getPosition();
        return columns != 0 || !liveness.isEmpty();
    }

    /** Returns whether {@link #writeRow} supports {@code header}. */
    @SuppressWarnings("ReferenceEquality") // A request's headers share the table's instance.
    boolean fitsHeader(SerializationHeader header) {
        return header.isForSSTable() && header.columns(false) == format.getTableColumns();
    }

    /** Writes the bytes that Cassandra's serializer would write to Data.db. */
    void writeRow(SerializationHeader header, DataOutputPlus output, long previousSize, int version)
            throws IOException {
        long missingColumns = format.findMissingTableColumns(columns);
        output.writeByte((flags & ~UnfilteredSerializer.HAS_ALL_COLUMNS)
                | (missingColumns == 0 ? UnfilteredSerializer.HAS_ALL_COLUMNS : 0));
        Clustering.serializer.serialize(clustering, output, version, header.clusteringTypes());
        output.writeUnsignedVInt(TypeSizes.sizeofUnsignedVInt(previousSize)
                + computeLivenessSize(header)
                + (missingColumns == 0 ? 0 : TypeSizes.sizeofUnsignedVInt(missingColumns))
                + (hasCellTimes ? computeCellsSize(header) : end - cellsStart));
        output.writeUnsignedVInt(previousSize);
        if (!liveness.isEmpty()) {
            header.writeTimestamp(liveness.timestamp(), output);
        }
        if (liveness.isExpiring()) {
            header.writeTTL(liveness.ttl(), output);
            header.writeLocalDeletionTime(liveness.localExpirationTime(), output);
        }
        if (missingColumns != 0) {
            output.writeUnsignedVInt(missingColumns);
        }
        if (hasCellTimes) {
            writeCells(header, output);
        } else {
            output.write(bytes, cellsStart, end - cellsStart);
        }
    }

    private long computeLivenessSize(SerializationHeader header) {
        return (liveness.isEmpty() ? 0 : header.timestampSerializedSize(liveness.timestamp()))
                + (liveness.isExpiring()
                        ? header.ttlSerializedSize(liveness.ttl())
                                + computeTimeSize(header, liveness.localExpirationTime())
                        : 0);
    }

    /** The header's own method omits the cast to 32 bits with which it writes the time. */
    private static int computeTimeSize(SerializationHeader header, long localDeletionTime) {
        int delta = (int) (localDeletionTime - header.stats().minLocalDeletionTime);
        return TypeSizes.sizeofUnsignedVInt(delta);
    }

    private long computeCellsSize(SerializationHeader header) throws IOException {
        long size = 0;
        for (CellCursor cell = openCells(); cell.moveToNext(); ) {
            size += 1L + cell.getValueEnd() - cell.getValueStart();
            size += cell.hasOwnTimestamp() ? header.timestampSerializedSize(cell.getTimestamp()) : 0;
            if (cell.hasOwnDeletionTime()) {
                size += computeTimeSize(header, cell.getLocalDeletionTime());
                size += cell.getTtl() == Cell.NO_TTL ? 0 : header.ttlSerializedSize(cell.getTtl());
            }
        }
        return size;
    }

    private void writeCells(SerializationHeader header, DataOutputPlus output) throws IOException {
        for (CellCursor cell = openCells(); cell.moveToNext(); ) {
            output.writeByte(cell.getFlags());
            if (cell.hasOwnTimestamp()) {
                header.writeTimestamp(cell.getTimestamp(), output);
            }
            if (cell.hasOwnDeletionTime()) {
                header.writeLocalDeletionTime(cell.getLocalDeletionTime(), output);
                if (cell.getTtl() != Cell.NO_TTL) {
                    header.writeTTL(cell.getTtl(), output);
                }
            }
            output.write(bytes, cell.getValueStart(), cell.getValueEnd() - cell.getValueStart());
        }
    }

    private CellCursor openCells() {
        return new CellCursor(format, stats, liveness, columns, new ByteCursor(bytes, cellsStart, end));
    }

    long getMaxTimestamp() {
        return maxTimestamp;
    }

    /** Returns 0 if nothing in the row expires or is deleted. */
    long getMaxLocalDeletionTime() {
        return maxLocalDeletionTime;
    }

    /** An SSTable's statistics depend only on the times of cells that are no counters, so they get the cells without values. */
    @Override
    public <A> long accumulate(BiLongAccumulator<A, ColumnData> accumulator, A argument, long initialValue) {
        if (!(argument instanceof MetadataCollector)) {
            return super.accumulate(accumulator, argument, initialValue);
        }
        try {
            long result = initialValue;
            for (CellCursor cell = openCells(); cell.moveToNext(); ) {
                result = accumulator.apply(
                        argument,
                        new BufferCell(
                                cell.getColumn(),
                                cell.getTimestamp(),
                                cell.getTtl(),
                                cell.getLocalDeletionTime(),
                                ByteBufferUtil.EMPTY_BYTE_BUFFER,
                                null),
                        result);
            }
            return result;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    Row decodeRow() {
        if (decoded == null) {
            try {
                decoded = format.decodeBody(
                        clustering, flags, stats, new DataInputBuffer(bytes, bodyStart, end - bodyStart));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return decoded;
    }

    @Override
    public Clustering<?> clustering() {
        return clustering;
    }

    @Override
    public Deletion deletion() {
        return Deletion.LIVE;
    }

    @Override
    public LivenessInfo primaryKeyLivenessInfo() {
        return liveness;
    }

    @Override
    public boolean isEmpty() {
        return false;
    }

    /** Like the size of a decoded row, it counts each cell's times in full, and so bounds the size under any header. */
    @Override
    public int dataSize() {
        return clustering.dataSize() + end - bodyStart + 3 * Long.BYTES * (1 + Long.bitCount(columns));
    }
}
