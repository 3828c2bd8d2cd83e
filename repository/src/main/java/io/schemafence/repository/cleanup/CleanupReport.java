package io.schemafence.repository.cleanup;

import org.jspecify.annotations.Nullable;

/**
 * What a cleanup deleted, or would delete in a dry run.
 *
 * @param full whether it examined every object
 * @param deletedBytes the size of the deleted objects, except for {@code unmeasuredObjectCount} of them
 * @param unmeasuredObjectCount deleted objects whose sizes would have cost too many requests
 * @param unknownObjectCount objects that were kept because the catalog does not know their writer
 * @param expiredSeriesCount the series of recovery points that it expired because the store was full
 * @param storeFull whether the store still refuses a pack, or null if the cleanup has not tested that
 */
public record CleanupReport(
        boolean dryRun,
        boolean full,
        long deletedObjectCount,
        long deletedBytes,
        long unmeasuredObjectCount,
        long unknownObjectCount,
        int expiredSeriesCount,
        @Nullable Boolean storeFull) {
    CleanupReport(
            boolean dryRun,
            boolean full,
            long deletedObjectCount,
            long deletedBytes,
            long unmeasuredObjectCount,
            long unknownObjectCount) {
        this(dryRun, full, deletedObjectCount, deletedBytes, unmeasuredObjectCount, unknownObjectCount, 0, null);
    }

    CleanupReport withStoreFull(boolean isFull) {
        return new CleanupReport(
                dryRun,
                full,
                deletedObjectCount,
                deletedBytes,
                unmeasuredObjectCount,
                unknownObjectCount,
                expiredSeriesCount,
                isFull);
    }

    CleanupReport addExpiredSeries(int seriesCount) {
        return add(new CleanupReport(dryRun, full, 0, 0, 0, 0, seriesCount, null));
    }

    /** Adds an earlier cleanup of the same objects, which has counted the same unknown ones. */
    CleanupReport addDeletions(CleanupReport earlier) {
        return add(new CleanupReport(
                dryRun,
                full,
                earlier.deletedObjectCount,
                earlier.deletedBytes,
                earlier.unmeasuredObjectCount,
                0,
                earlier.expiredSeriesCount,
                null));
    }

    CleanupReport add(CleanupReport other) {
        return new CleanupReport(
                dryRun,
                full,
                deletedObjectCount + other.deletedObjectCount,
                deletedBytes + other.deletedBytes,
                unmeasuredObjectCount + other.unmeasuredObjectCount,
                unknownObjectCount + other.unknownObjectCount,
                expiredSeriesCount + other.expiredSeriesCount,
                null);
    }
}
