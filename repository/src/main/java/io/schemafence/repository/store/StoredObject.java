package io.schemafence.repository.store;

/** A listing entry. {@code size} counts the bytes that a reader gets, without any encryption overhead. */
public record StoredObject(String key, long size) {}
