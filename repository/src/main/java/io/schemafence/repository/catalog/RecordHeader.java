package io.schemafence.repository.catalog;

import java.time.Instant;

/**
 * Where a record is in the catalog, and who asked for it when.
 *
 * @param position the record's number, from 1
 * @param time the writer's clock, on which no safety rule depends
 * @param actor the user, token or manager that asked
 */
public record RecordHeader(long position, Instant time, String actor) {
    public RecordHeader {
        if (position < 1) {
            throw new IllegalArgumentException("position must be positive, but is " + position);
        }
    }
}
