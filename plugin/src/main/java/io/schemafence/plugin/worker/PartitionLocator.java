package io.schemafence.plugin.worker;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.cassandra.db.DecoratedKey;

/** Finds a position near a token in an SSTable. Index files have no checksum, so the caller checks it against Data.db. */
interface PartitionLocator {
    /**
     * The claim that a partition starts at an uncompressed offset.
     *
     * @param keyCheck accepts only the key that the index has for the offset
     */
    record Position(long offset, Predicate<DecoratedKey> keyCheck) {}

    /** Returns one of the last partitions whose token is at most {@code token}, or nothing near the start of the file. */
    Optional<Position> findPartitionUpTo(long token) throws IOException;
}
