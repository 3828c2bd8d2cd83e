package io.schemafence.manager.restore;

import org.jspecify.annotations.Nullable;

/**
 * What only the manager that runs a restore knows of its progress. Each total is an estimate that ends at its counter.
 *
 * @param totalBytes the total of both the staged and the imported bytes
 * @param bytesPerSecond the recent rate at which all nodes together read the repository
 * @param remainingSeconds until the rows are imported; null if nothing has advanced recently
 */
record TransferProgress(
        long totalDownloadBytes,
        long stagedBytes,
        long totalBytes,
        long bytesPerSecond,
        @Nullable Long remainingSeconds) {}
