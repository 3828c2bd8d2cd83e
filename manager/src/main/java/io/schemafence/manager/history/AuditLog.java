package io.schemafence.manager.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogCodec;
import io.schemafence.repository.catalog.CatalogRecord;
import io.schemafence.repository.catalog.RecordHeader;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** Reads who did what from the catalog. */
public final class AuditLog {
    public static final int DEFAULT_LIMIT = 100;

    private static final int MAX_LIMIT = 10_000;

    private AuditLog() {}

    /** One catalog record. {@code details} holds the fields of its event. */
    public record AuditEntry(long position, Instant time, String actor, String action, JsonNode details) {}

    /** Returns the last {@code limit} records whose position is below {@code beforePosition}, oldest first. */
    public static List<AuditEntry> readEntries(Catalog catalog, long limit, long beforePosition) {
        if (limit < 1 || limit > MAX_LIMIT) {
            throw new InvalidInputException("limit must be from 1 to " + MAX_LIMIT + ", but is " + limit);
        }
        long lastPosition = Math.min(catalog.read().position(), Math.max(1, beforePosition) - 1);
        return LongStream.rangeClosed(Math.max(1, lastPosition - limit + 1), lastPosition)
                .parallel()
                .mapToObj(catalog::findRecord)
                .flatMap(Optional::stream)
                .map(AuditLog::toEntry)
                .toList();
    }

    private static AuditEntry toEntry(CatalogRecord record) {
        RecordHeader header = record.header();
        ObjectNode details = ((ObjectNode) CatalogCodec.toJson(record.event()))
                .remove(List.of("type", "pins", "saved_nodes", "partial_nodes", "plan", "grants"));
        if (details.path("cluster") instanceof ObjectNode cluster) {
            cluster.remove("nodes");
        }
        return new AuditEntry(
                header.position(), header.time(), header.actor(), record.event().getTypeName(), details);
    }
}
