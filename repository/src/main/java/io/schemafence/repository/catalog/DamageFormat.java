package io.schemafence.repository.catalog;

import static io.schemafence.repository.catalog.CommonFormat.BACKUP_ID;
import static io.schemafence.repository.catalog.StoredType.TEXT;
import static io.schemafence.repository.catalog.StoredType.listOf;

import io.schemafence.protocol.id.BackupId;
import java.util.List;
import java.util.Map;

/** The stored form of damage and its events. */
final class DamageFormat {
    /** Format 1 has no table names, so its damage applies to all tables. */
    static final StoredType<Damage> DAMAGE = StoredType.ofObject(
            (damage, fields) -> fields.put("keys", listOf(TEXT), List.of(damage.firstKey()))
                    .put("tables", CommonFormat.UNRESTORABLE_TABLES, damage.tables()),
            fields -> new Damage(
                    fields.get("keys", listOf(TEXT)).stream()
                            .findFirst()
                            .orElseThrow(() -> new IllegalArgumentException("keys must not be empty")),
                    fields.getOrDefault(
                            "tables",
                            CommonFormat.UNRESTORABLE_TABLES,
                            UnrestorableTables.ofAllTables(ReasonCode.OBJECTS_DAMAGED))));

    private static final StoredType<Map<BackupId, Damage>> DAMAGE_BY_BACKUP = StoredType.mapOf(BACKUP_ID, DAMAGE);

    static final List<EventType<?>> EVENT_TYPES = List.of(
            new EventType<>(
                    "damage_found",
                    DamageEvents.DamageFound.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("keys", listOf(TEXT), event.keys())
                                    .put("backups", DAMAGE_BY_BACKUP, event.backups()),
                            DamageFormat::readDamageFound),
                    DamageRules::validateDamage,
                    DamageRules::applyDamage),
            new EventType<>(
                    "damage_cleared",
                    DamageEvents.DamageCleared.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("id", BACKUP_ID, event.id()),
                            fields -> new DamageEvents.DamageCleared(fields.get("id", BACKUP_ID))),
                    DamageRules::validateClearing,
                    DamageRules::applyClearing));

    private DamageFormat() {}

    /** A format 1 record describes one backup. */
    private static DamageEvents.DamageFound readDamageFound(StoredFields fields) {
        BackupId id = fields.getOrNull("id", BACKUP_ID);
        if (id == null) {
            return new DamageEvents.DamageFound(
                    fields.get("keys", listOf(TEXT)), fields.get("backups", DAMAGE_BY_BACKUP));
        }
        StoredType<List<String>> damagedKeys = StoredType.ofObject(
                (keys, damage) -> damage.put("keys", listOf(TEXT), keys), damage -> damage.get("keys", listOf(TEXT)));
        return new DamageEvents.DamageFound(
                fields.get("damage", damagedKeys), Map.of(id, fields.get("damage", DAMAGE)));
    }
}
