package io.schemafence.manager.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogCodec;
import io.schemafence.repository.catalog.CatalogEvent;
import io.schemafence.repository.catalog.RecordHeader;
import io.schemafence.repository.catalog.RepairEvents;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;

/** Reads who did what from the catalog. */
public final class AuditLog {
    public static final int DEFAULT_LIMIT = 100;

    private static final int MAX_LIMIT = 10_000;

    private AuditLog() {}

    /** One catalog record. {@code details} holds the fields of its event. */
    public record AuditEntry(long position, Instant time, String actor, String action, JsonNode details) {}

    /** Returns the last {@code limit} records whose position is below {@code beforePosition}, oldest first. A lost one is {@code record_lost}. */
    public static List<AuditEntry> readEntries(Catalog catalog, long limit, long beforePosition) {
        if (limit < 1 || limit > MAX_LIMIT) {
            throw new InvalidInputException("limit must be from 1 to " + MAX_LIMIT + ", but is " + limit);
        }
        long lastPosition = Math.min(catalog.read().position(), Math.max(1, beforePosition) - 1);
        return LongStream.rangeClosed(Math.max(1, lastPosition - limit + 1), lastPosition)
                .parallel()
                .mapToObj(position -> catalog.findRecord(position)
                        .map(record -> toEntry(record.header(), record.event()))
                        .orElseGet(() -> toEntry(
                                RepairEvents.RecordLost.createHeader(position), RepairEvents.RecordLost.MISSING)))
                .toList();
    }

    private static AuditEntry toEntry(RecordHeader header, CatalogEvent event) {
        ObjectNode details = ((ObjectNode) CatalogCodec.toJson(event))
                .remove(List.of("type", "pins", "saved_nodes", "partial_nodes", "plan", "grants"));
        if (details.path("cluster") instanceof ObjectNode cluster) {
            cluster.remove("nodes");
        }
        return new AuditEntry(header.position(), header.time(), header.actor(), event.getTypeName(), details);
    }
}
