package io.schemafence.plugin.worker;

import com.clearspring.analytics.stream.cardinality.ICardinality;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.compression.CompressionDictionary;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.io.sstable.format.Version;
import org.jspecify.annotations.Nullable;

/** A saved file whose partitions are in token order. */
interface PartitionSource {
    Version getVersion();

    /** Returns the minimum timestamp, TTL and deletion time, from which the output's values are delta-encoded. */
    EncodingStats getEncodingStats();

    long getPartitionCount();

    /** Returns a sketch of the partition keys, if the file has one. */
    default Optional<ICardinality> getKeySketch() {
        return Optional.empty();
    }

    /** Returns an upper bound on the encoded size of one row. */
    long getMaxRowBytes();

    /** Returns the fraction of the file that {@link #readPartition} has returned. */
    default double getReadFraction() {
        return 1;
    }

    /** Returns an upper bound on the write timestamps of each saved file from which the rows come. */
    default List<Long> getMaxTimestamps() {
        return List.of(Long.MAX_VALUE);
    }

    /** Returns whether some rows come from a log, whose time windows are unknown. */
    default boolean hasLoggedRows() {
        return false;
    }

    /** Returns the time of the completed incremental repair that covers the rows, or 0. */
    default long getRepairedAt() {
        return 0;
    }

    /** Returns the table's compression dictionary, if the file holds it. */
    default Optional<CompressionDictionary> getDictionary() {
        return Optional.empty();
    }

    /** Returns whether {@link #seekAfter} is cheaper than reading the partitions in between. */
    default boolean isSeekable() {
        return false;
    }

    /** Skips some or all of the partitions up to {@code token}. Never moves backward. */
    void seekAfter(long token) throws IOException;

    /** Returns a lower bound on the next key's token. The source is not read before the merge has reached it. */
    default long getMinNextToken() {
        return Long.MIN_VALUE;
    }

    /** Releases the buffers of a seekable source. After the next seek, the key that was read last can be read again. */
    default void suspendReading() {}

    /** Releases the buffers for good, in the agent too. */
    void finishReading() throws IOException;

    /** Returns the next partition's key, or null at the end. The previous partition must have been read fully. */
    @Nullable
    DecoratedKey readKey() throws IOException;

    /** Returns true only if the partitions whose keys both sources have read last are known to be equal without decoding them. */
    default boolean hasSameEncodedPartition(PartitionSource other) {
        return false;
    }

    void skipPartition() throws IOException;

    /** Returns the partition whose key was read last, without the cells of dropped columns. */
    UnfilteredRowIterator readPartition(DecoratedKey key) throws IOException;
}
