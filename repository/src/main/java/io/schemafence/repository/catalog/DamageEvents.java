package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The events that record missing or corrupt objects. {@link DamageRules} gives their meaning, and {@link DamageFormat} their stored form. */
public final class DamageEvents {
    private DamageEvents() {}

    /**
     * Adds to the known damage of backups. Refused unless each is listed and committed.
     *
     * @param keys the objects, which later backups do not reuse
     */
    public record DamageFound(List<String> keys, Map<BackupId, Damage> backups) implements CatalogEvent {
        public DamageFound {
            keys = keys.stream().distinct().sorted().toList();
            backups = Collections.unmodifiableMap(new TreeMap<>(backups));
        }
    }

    /** Records that a backup's damaged objects were read again and are intact, as after they were recovered. */
    public record DamageCleared(BackupId id) implements CatalogEvent {}
}
