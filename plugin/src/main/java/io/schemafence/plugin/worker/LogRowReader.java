package io.schemafence.plugin.worker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.marshal.AbstractType;
import org.apache.cassandra.db.marshal.ByteArrayAccessor;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredSerializer;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Reads the updates of one log input that hold only {@link EncodedRow}s, without the header objects that Cassandra builds for each.
 * It follows {@code UnfilteredRowIteratorSerializer}. Not thread-safe.
 */
final class LogRowReader {
    /** The flags of an update without a partition deletion and a static row. */
    private static final int HAS_ROW_ESTIMATE = 0x10;

    /** Each distinct statement has its own list of columns. */
    private static final int MAX_FORMAT_COUNT = 1000;

    /** A longer clustering has several headers. */
    private static final int MAX_CLUSTERING_SIZE = 32;

    private final TableLayout layout;
    private final TableMetadata logMetadata;
    private final int[] clusteringLengths;
    private final Map<ByteBuffer, Optional<RowFormat>> formats = new HashMap<>();
    private byte[] lastNames = {};
    private Optional<RowFormat> lastFormat = Optional.empty();

    /** {@code logMetadata} is the result of {@link TableLayout#createLogMetadata} for the input. */
    LogRowReader(TableLayout layout, TableMetadata logMetadata) {
        this.layout = layout;
        this.logMetadata = logMetadata;
        clusteringLengths = logMetadata.comparator.subtypes().stream()
                .mapToInt(AbstractType::valueLengthIfFixed)
                .toArray();
    }

    TableMetadata getLogMetadata() {
        return logMetadata;
    }

    /**
     * Appends the rows of an update to {@code rows}. Returns false and appends none if it has anything else, or is malformed, so
     * that Cassandra's decoder has the last word.
     *
     * @param input what follows the partition key
     */
    boolean tryReadRows(ByteCursor input, List<Row> rows) {
        int previousCount = rows.size();
        boolean isRead;
        try {
            isRead = readRows(input, rows);
        } catch (IOException e) {
            isRead = false;
        }
        if (!isRead) {
            rows.subList(previousCount, rows.size()).clear();
        }
        return isRead;
    }

    private boolean readRows(ByteCursor input, List<Row> rows) throws IOException {
        if (input.readByte() != HAS_ROW_ESTIMATE || clusteringLengths.length > MAX_CLUSTERING_SIZE) {
            return false;
        }
        EncodingStats stats = new EncodingStats(
                input.readVint() + EncodingStats.NO_STATS.minTimestamp,
                input.readVint32() + (int) EncodingStats.NO_STATS.minLocalDeletionTime,
                input.readVint32() + EncodingStats.NO_STATS.minTTL);
        Optional<RowFormat> format = readFormat(input);
        if (format.isEmpty()) {
            return false;
        }
        var unused = input.readVint32();
        for (int flags = input.readByte(); flags != UnfilteredSerializer.END_OF_PARTITION; flags = input.readByte()) {
            Clustering<?> clustering = EncodedRow.acceptsFlags(flags) ? readClustering(input) : null;
            Row row = clustering == null ? null : EncodedRow.scanBody(format.get(), stats, clustering, flags, input);
            if (row == null) {
                return false;
            }
            rows.add(row);
        }
        return input.isAtEnd();
    }

    private Optional<RowFormat> readFormat(ByteCursor input) throws IOException {
        int start = input.getPosition();
        for (int count = input.readVint32(); count > 0; count--) {
            input.skipValue(-1);
        }
        if (!Arrays.equals(lastNames, 0, lastNames.length, input.getBytes(), start, input.getPosition())) {
            byte[] names = Arrays.copyOfRange(input.getBytes(), start, input.getPosition());
            if (!formats.containsKey(ByteBuffer.wrap(names))) {
                if (formats.size() == MAX_FORMAT_COUNT) {
                    formats.clear();
                }
                formats.put(ByteBuffer.wrap(names), createFormat(names));
            }
            lastFormat = formats.getOrDefault(ByteBuffer.wrap(names), Optional.empty());
            lastNames = names;
        }
        return lastFormat;
    }

    private Optional<RowFormat> createFormat(byte[] names) throws IOException {
        ByteCursor input = new ByteCursor(names, 0, names.length);
        List<ColumnMetadata> columns = new ArrayList<>();
        for (int count = input.readVint32(); count != 0; count--) {
            ColumnMetadata column = logMetadata.getColumn(ByteBuffer.wrap(copyValue(input, -1)));
            if (column == null) {
                return Optional.empty();
            }
            columns.add(column);
        }
        return RowFormat.create(layout, columns);
    }

    /** Returns null if a component is null or empty, which its header states. */
    private @Nullable Clustering<?> readClustering(ByteCursor input) throws IOException {
        if (clusteringLengths.length == 0) {
            return ByteArrayAccessor.instance.factory().clustering();
        }
        if (input.readVint() != 0) {
            return null;
        }
        byte[][] values = new byte[clusteringLengths.length][];
        for (int index = 0; index < values.length; index++) {
            values[index] = copyValue(input, clusteringLengths[index]);
        }
        return ByteArrayAccessor.instance.factory().clustering(values);
    }

    private static byte[] copyValue(ByteCursor input, int fixedLength) throws IOException {
        int length = fixedLength >= 0 ? fixedLength : input.readVint32();
        input.skipBytes(length);
        return Arrays.copyOfRange(input.getBytes(), input.getPosition() - length, input.getPosition());
    }
}
