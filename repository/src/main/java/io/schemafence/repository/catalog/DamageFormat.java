package io.schemafence.repository.catalog;

import static io.schemafence.repository.catalog.CommonFormat.BACKUP_ID;
import static io.schemafence.repository.catalog.CommonFormat.TABLE_ID;
import static io.schemafence.repository.catalog.StoredType.TEXT;
import static io.schemafence.repository.catalog.StoredType.listOf;

import java.util.List;

/** The stored form of damage and its events. */
final class DamageFormat {
    static final StoredType<Damage> DAMAGE = StoredType.ofObject(
            (damage, fields) -> fields.put("keys", listOf(TEXT), damage.keys())
                    .put("table_ids", listOf(TABLE_ID), damage.tableIds()),
            fields -> new Damage(fields.get("keys", listOf(TEXT)), fields.get("table_ids", listOf(TABLE_ID))));

    static final List<EventType<?>> EVENT_TYPES = List.of(
            new EventType<>(
                    "damage_found",
                    DamageEvents.DamageFound.class,
                    StoredType.ofObject(
                            (event, fields) ->
                                    fields.put("id", BACKUP_ID, event.id()).put("damage", DAMAGE, event.damage()),
                            fields -> new DamageEvents.DamageFound(
                                    fields.get("id", BACKUP_ID), fields.get("damage", DAMAGE))),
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
}
