package io.schemafence.plugin.worker;

import io.schemafence.protocol.plugin.FragmentHeader;
import io.schemafence.protocol.plugin.FragmentSeries;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.cassandra.db.compression.CompressionDictionary;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.io.util.BufferedDataOutputStreamPlus;

/**
 * Writes one series of fragments. Each partition is a record: a 16-bit length, and then the partition with a header that
 * depends only on the table. So the replicas' equal partitions have equal bytes.
 *
 * <p>A record that fits in a frame lies within one. A larger one has the length {@link #STREAMED_LENGTH}, and fragments of its
 * own. So every selection of fragments by token consists of whole records.
 */
final class FragmentWriter implements PartitionMerge.PartitionConsumer {
    static final char STREAMED_LENGTH = 0;

    private final FragmentFile file;
    private final List<Long> cutTokens;
    private final FragmentSeries.Builder series = FragmentSeries.newBuilder();
    private final ByteBuffer frame = ByteBuffer.allocate(FragmentFile.MAX_FRAME_BYTES);
    private final RecordOutput record = new RecordOutput();
    private final PartitionEncoder encoder;
    private int cutIndex;
    private long firstToken;
    private long lastToken;
    private int partitionCount;

    FragmentWriter(FragmentFile file, TableLayout layout, List<Long> cutTokens, FragmentHeader.Builder header) {
        this.file = file;
        this.cutTokens = cutTokens;
        encoder = new PartitionEncoder(layout.createHeader(EncodingStats.NO_STATS), record);
        series.setHeader(
                header.setSeriesId(ThreadLocalRandom.current().nextLong()).setVersion(encoder.getVersion().version));
    }

    @Override
    public void appendPartition(UnfilteredRowIterator partition) throws IOException {
        if (partition.isEmpty()) {
            return;
        }
        long token = partition.partitionKey().getToken().getLongValue();
        while (cutIndex < cutTokens.size() && cutTokens.get(cutIndex) < token) {
            endFragment();
            cutIndex++;
        }
        record.startRecord(token, token);
        encoder.appendPartition(partition);
        record.endRecord();
    }

    /** Writes the only record of this series. It has every token, so that every selection of fragments includes it. */
    void appendDictionary(CompressionDictionary dictionary) throws IOException {
        series.setDictionaryId(dictionary.dictId().id);
        record.startRecord(Long.MIN_VALUE, Long.MAX_VALUE);
        dictionary.serialize(record);
        record.endRecord();
    }

    /** Returns empty if the series has no record. */
    Optional<FragmentSeries> finishSeries() throws IOException {
        endFragment();
        series.getHeaderBuilder().setMaxRowBytes(encoder.getMaxRowBytes());
        return series.getLengthsCount() == 0 ? Optional.empty() : Optional.of(series.build());
    }

    private void endFragment() throws IOException {
        endFrame();
        file.endFragment();
    }

    private void endFrame() throws IOException {
        if (partitionCount > 0) {
            file.appendFrame(series, frame, firstToken, lastToken, partitionCount);
            frame.clear();
            partitionCount = 0;
        }
    }

    /** Buffers one record until its length is known, or it has proved larger than a frame. */
    private final class RecordOutput extends BufferedDataOutputStreamPlus {
        private long recordFirstToken;
        private long recordLastToken;
        private boolean streamed;

        RecordOutput() {
            super(FragmentFile.MAX_FRAME_BYTES);
        }

        void startRecord(long first, long last) {
            recordFirstToken = first;
            recordLastToken = last;
            streamed = false;
            buffer.clear().putChar(STREAMED_LENGTH);
        }

        void endRecord() throws IOException {
            if (streamed) {
                doFlush(0);
                file.endFragment();
                return;
            }
            if (buffer.position() > frame.remaining()) {
                endFrame();
            }
            buffer.putChar(0, (char) (buffer.position() - Character.BYTES));
            frame.put(buffer.array(), 0, buffer.position());
            firstToken = partitionCount++ == 0 ? recordFirstToken : firstToken;
            lastToken = recordLastToken;
        }

        @Override
        protected void doFlush(int pendingByteCount) throws IOException {
            if (!streamed) {
                endFragment();
            }
            file.appendFrame(series, buffer, recordFirstToken, recordLastToken, streamed ? 0 : 1);
            streamed = true;
            buffer.clear();
        }
    }
}
