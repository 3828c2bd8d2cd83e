package io.schemafence.plugin.worker;

import static java.util.Objects.requireNonNull;

import io.schemafence.protocol.plugin.FragmentHeader;
import io.schemafence.protocol.plugin.FragmentSeries;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.compression.CompressionDictionary;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.io.sstable.format.big.BigFormat;
import org.jspecify.annotations.Nullable;

/** Reads the records of some fragments of one series sequentially. See {@link FragmentWriter}. */
final class FragmentSource implements PartitionSource {
    private final InputFiles files;
    private final InputFile file;
    private final FragmentSeries series;
    private final FragmentHeader header;
    private final Version version;
    private final PartitionDecoder decoder;
    private final Optional<CompressionDictionary> dictionary;

    /** Null if no partition remains. */
    private @Nullable FragmentInput input;

    /** The current record within the current frame, or null if it is streamed. */
    private @Nullable ByteBuffer record;

    private int recordEnd;

    FragmentSource(InputFiles files, MergeInput mergeInput, TableLayout layout) throws IOException {
        this.files = files;
        file = mergeInput.getFilesOrThrow(SstableComponents.DATA);
        series = mergeInput.getSeries();
        header = series.getHeader();
        version = SstableName.parseVersion(BigFormat.NAME, header.getVersion());
        if (!version.isCompatible()) {
            throw new IOException("The fragments have the SSTable version " + version
                    + ", which this node's version of Cassandra cannot read");
        }
        decoder = layout.getFragmentDecoder(version);
        FragmentInput content = new FragmentInput(files, file, series);
        if (series.hasDictionaryId()) {
            content.skipBytesFully(Character.BYTES);
            dictionary = Optional.of(CompressionDictionary.deserialize(content, null));
        } else {
            input = content;
            dictionary = Optional.empty();
        }
    }

    @Override
    public Version getVersion() {
        return version;
    }

    @Override
    public EncodingStats getEncodingStats() {
        return series.hasDictionaryId()
                ? EncodingStats.NO_STATS
                : new EncodingStats(header.getMinTimestamp(), header.getMinDeletionTime(), header.getMinTtl());
    }

    @Override
    public long getPartitionCount() {
        return series.getPartitionCountsList().stream()
                .mapToLong(Integer::longValue)
                .sum();
    }

    @Override
    public long getMaxRowBytes() {
        return header.getMaxRowBytes();
    }

    @Override
    public List<Long> getMaxTimestamps() {
        return header.getWindowEndsList();
    }

    @Override
    public boolean hasLoggedRows() {
        return header.getHasLoggedRows();
    }

    @Override
    public long getRepairedAt() {
        return header.getRepairedAt();
    }

    @Override
    public Optional<CompressionDictionary> getDictionary() {
        return dictionary;
    }

    @Override
    public void seekAfter(long token) {}

    @Override
    public long getMinNextToken() {
        return input == null ? Long.MIN_VALUE : input.getNextFragmentToken();
    }

    @Override
    public void finishReading() throws IOException {
        input = null;
        record = null;
        files.releaseFile(file);
    }

    @Override
    public @Nullable DecoratedKey readKey() throws IOException {
        if (input == null) {
            return null;
        }
        if (record != null && input.getFrame().position() != recordEnd) {
            throw new IOException("A partition in a fragment of " + record.remaining()
                    + " bytes does not end with its record; its writer had another definition of the table");
        }
        if (input.isAtEnd()) {
            return null;
        }
        int length = input.readChar();
        ByteBuffer frame = input.getFrame();
        record = length == FragmentWriter.STREAMED_LENGTH ? null : frame.slice(frame.position(), length);
        recordEnd = frame.position() + length;
        return PartitionDecoder.readKey(input);
    }

    @Override
    public boolean hasSameEncodedPartition(PartitionSource other) {
        return record != null
                && other instanceof FragmentSource fragments
                && version.equals(fragments.version)
                && record.equals(fragments.record);
    }

    @Override
    public void skipPartition() throws IOException {
        if (record == null) {
            decoder.skipPartition(requireNonNull(input));
        } else {
            requireNonNull(input).getFrame().position(recordEnd);
        }
    }

    @Override
    public UnfilteredRowIterator readPartition(DecoratedKey key) throws IOException {
        return decoder.readPartition(key, requireNonNull(input));
    }
}
