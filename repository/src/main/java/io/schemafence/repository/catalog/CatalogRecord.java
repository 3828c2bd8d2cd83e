package io.schemafence.repository.catalog;

import org.jspecify.annotations.Nullable;

/**
 * One stored entry of the catalog.
 *
 * @param sha256 of the stored content, in hexadecimal
 * @param previousSha256 that of the preceding record; empty at position 1, and null in format 1
 * @param minWriterVersion the format that a program must know to append or delete after this record
 * @param location the address under which the writer opened the repository, if it has one
 */
public record CatalogRecord(
        RecordHeader header,
        CatalogEvent event,
        String sha256,
        @Nullable String previousSha256,
        int minWriterVersion,
        @Nullable String location) {}
