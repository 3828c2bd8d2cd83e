package io.schemafence.repository.store;

import java.time.Instant;

/**
 * One entry of a listing.
 *
 * @param writtenAt by the store's clock, or {@link Instant#EPOCH} if it keeps none. Use it only for estimates
 */
public record StoredObject(String key, long size, Instant writtenAt) {}
