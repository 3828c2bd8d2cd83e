package io.schemafence.repository.catalog;

import org.jspecify.annotations.Nullable;

/**
 * The part of the catalog's state that describes the log itself.
 *
 * @param sha256 of the newest record, or empty before the first
 * @param minWriterVersion the highest that any record states
 * @param location where the owner last started a backup or adopted the repository; null in format 1
 */
public record LogState(
        String sha256, int minWriterVersion, @Nullable String location) {
    static final LogState EMPTY = new LogState("", 1, null);

    /** Returns whether {@code record} was written directly after the newest record. Format 1 has no hash chain. */
    boolean isContinuedBy(CatalogRecord record) {
        return record.previousSha256() == null ? minWriterVersion == 1 : sha256.equals(record.previousSha256());
    }

    LogState addRecord(CatalogRecord record) {
        boolean setsLocation = record.event() instanceof BackupEvents.BackupStarted
                || record.event() instanceof OwnershipEvents.RepositoryAdopted;
        return new LogState(
                record.sha256(),
                Math.max(minWriterVersion, record.minWriterVersion()),
                setsLocation ? record.location() : location);
    }
}
