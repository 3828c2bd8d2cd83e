package io.schemafence.plugin.restore;

import com.clearspring.analytics.stream.cardinality.ICardinality;
import java.io.IOException;
import java.util.Optional;
import org.apache.cassandra.db.DecoratedKey;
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
    Optional<ICardinality> getKeySketch();

    /** Returns whether {@link #seekAfter} is cheaper than reading the partitions in between. */
    boolean isSeekable();

    /** Skips some or all of the partitions up to {@code token}. Never moves backward. */
    void seekAfter(long token) throws IOException;

    /** Releases the buffers of a seekable source. After the next seek, the key that was read last can be read again. */
    void suspendReading();

    /** Releases the buffers for good, in the agent too. */
    void finishReading() throws IOException;

    /** Returns the next partition's key, or null at the end. The previous partition must have been read fully. */
    @Nullable
    DecoratedKey readKey() throws IOException;

    void skipPartition() throws IOException;

    /** Returns the partition whose key was read last, without the cells of dropped columns. */
    UnfilteredRowIterator readPartition(DecoratedKey key) throws IOException;
}
