package io.schemafence.agent.upload;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The live byte counts of one upload.
 *
 * @param totalBytes the size of the snapshot's files
 * @param newBytes the size of the entries that the base manifests lack
 * @param pendingBytes file bytes that are neither read nor found to be stored
 * @param sentBytes bytes of packs that the store has read, for unfinished and repeated requests too
 * @param uploadedBytes bytes stored for the backup, by earlier attempts too, except for {@code repackedBytes}
 * @param repackedBytes bytes of the segments that replace earlier ones
 * @param slowestPutMillis the longest time that storing one pack took
 */
public record UploadCounters(
        AtomicLong totalBytes,
        AtomicLong newBytes,
        AtomicLong pendingBytes,
        AtomicLong sentBytes,
        AtomicLong uploadedBytes,
        AtomicLong repackedBytes,
        AtomicLong slowestPutMillis) {
    public UploadCounters() {
        this(
                new AtomicLong(),
                new AtomicLong(),
                new AtomicLong(),
                new AtomicLong(),
                new AtomicLong(),
                new AtomicLong(),
                new AtomicLong());
    }
}
