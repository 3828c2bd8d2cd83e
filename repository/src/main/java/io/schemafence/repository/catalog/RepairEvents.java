package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.WriterId;
import java.time.Instant;
import java.util.List;

/** The events that {@code repository repair} writes. */
public final class RepairEvents {
    private RepairEvents() {}

    /**
     * Accepts the log as it is after records were lost, and lets writers continue. Fails the running backups.
     *
     * @param fault what had stopped the writers
     * @param dismissedWitnesses the witnesses of the lost records, which no longer stop a writer
     * @param unlistedWriters writers that have objects but no record; cleanup keeps their objects
     */
    public record CatalogRepaired(String fault, List<String> dismissedWitnesses, List<WriterId> unlistedWriters)
            implements CatalogEvent {}

    /** Lets cleanup delete the unreferenced objects of writers whose records were lost. Refused if one has a record. */
    public record WritersDiscarded(List<WriterId> ids) implements CatalogEvent {}

    /** Fills the position of a record that is lost or cannot be applied. It changes no state. */
    public record RecordLost(String detail) implements CatalogEvent {
        public static final RecordLost MISSING = new RecordLost("The record was missing or corrupt");

        /** Returns the header of the unreadable record at {@code position}. */
        public static RecordHeader createHeader(long position) {
            return new RecordHeader(position, Instant.EPOCH, "unknown");
        }
    }
}
