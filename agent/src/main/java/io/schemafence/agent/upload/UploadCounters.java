package io.schemafence.agent.upload;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The live byte counts of one upload.
 *
 * @param totalBytes the size of the snapshot's files
 * @param newBytes the size of the entries that the base manifests lack
 * @param pendingBytes file bytes that are neither read nor found to be stored
 * @param uploadedBytes bytes stored for the backup, by earlier attempts too, except for {@code repackedBytes}
 * @param repackedBytes bytes stored to replace sparse packs and segments
 * @param slowestPutMillis the longest time that storing one pack took
 */
public record UploadCounters(
        AtomicLong totalBytes,
        AtomicLong newBytes,
        AtomicLong pendingBytes,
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
                new AtomicLong());
    }
}
