package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;

/** The events that record missing or corrupt objects. {@link DamageRules} gives their meaning, and {@link DamageFormat} their stored form. */
public final class DamageEvents {
    private DamageEvents() {}

    /** Adds to the known damage of a backup. Refused unless it is listed and committed. */
    public record DamageFound(BackupId id, Damage damage) implements CatalogEvent {}

    /** Records that every byte of a backup was verified again, as after its objects were recovered. */
    public record DamageCleared(BackupId id) implements CatalogEvent {}
}
