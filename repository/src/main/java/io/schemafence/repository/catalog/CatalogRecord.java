package io.schemafence.repository.catalog;

/** One entry of the catalog. {@code writerToken} is random, so that no two writers produce the same bytes. */
public record CatalogRecord(RecordHeader header, String writerToken, CatalogEvent event) {}
