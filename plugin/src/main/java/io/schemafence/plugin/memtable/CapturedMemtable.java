package io.schemafence.plugin.memtable;

import io.schemafence.plugin.spool.SpoolRegion;
import java.util.List;
import java.util.stream.Stream;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.SerializationHeader;

/**
 * The images that together hold a memtable's first {@code operationCount} operations. It has no reference to the
 * memtable, whose memory is therefore reclaimed as usual.
 *
 * @param header the header under which the row hashes were computed
 * @param contentBytes the size that a single image of the content would have
 */
record CapturedMemtable(
        ColumnFamilyStore store,
        long operationCount,
        List<MemtableImage> images,
        SerializationHeader header,
        SpoolRegion rowHashes,
        long contentBytes) {
    /** Each image costs a restore one merge input. A larger memtable, which costs more to store again, may have more. */
    private static final int BASE_IMAGE_LIMIT = 24;

    private static final int MAX_IMAGE_LIMIT = 128;
    private static final long BYTES_PER_EXTRA_IMAGE = 16 << 10;
    /** Below this, another image's header and manifest entry outweigh the rows that it omits. */
    private static final long MIN_INCREMENTAL_BYTES = 1024;

    /** Returns whether the next capture should add an image of the changed rows instead of replacing all images. */
    boolean isWorthExtending() {
        long imageBytes =
                images.stream().mapToLong(image -> image.region().getLength()).sum();
        long imageLimit = Math.min(MAX_IMAGE_LIMIT, BASE_IMAGE_LIMIT + contentBytes / BYTES_PER_EXTRA_IMAGE);
        return images.size() < imageLimit && contentBytes >= MIN_INCREMENTAL_BYTES && imageBytes < 2 * contentBytes;
    }

    Stream<SpoolRegion> streamRegions() {
        return Stream.concat(Stream.of(rowHashes), images.stream().map(MemtableImage::region));
    }

    CapturedMemtable retainRegions() {
        streamRegions().forEach(SpoolRegion::retain);
        return this;
    }

    void releaseRegions() {
        streamRegions().forEach(SpoolRegion::release);
    }

    List<MemtableImage> retainImages() {
        images.forEach(image -> image.region().retain());
        return images;
    }
}
