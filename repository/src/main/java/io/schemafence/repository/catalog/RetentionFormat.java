package io.schemafence.repository.catalog;

import static io.schemafence.repository.catalog.CommonFormat.BACKUP_ID;
import static io.schemafence.repository.catalog.StoredType.BOOLEAN;
import static io.schemafence.repository.catalog.StoredType.LONG;
import static io.schemafence.repository.catalog.StoredType.listOf;

import java.util.List;

/** The stored form of the events that keep, expire and clean up backups. */
final class RetentionFormat {
    static final List<EventType<?>> EVENT_TYPES = List.of(
            new EventType<>(
                    "backups_expired",
                    RetentionEvents.BackupsExpired.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("ids", listOf(BACKUP_ID), event.ids()),
                            fields -> new RetentionEvents.BackupsExpired(fields.get("ids", listOf(BACKUP_ID)))),
                    RetentionRules::validateExpiry,
                    RetentionRules::applyExpiry),
            new EventType<>(
                    "hold_changed",
                    RetentionEvents.HoldChanged.class,
                    StoredType.ofObject(
                            (event, fields) ->
                                    fields.put("id", BACKUP_ID, event.id()).put("held", BOOLEAN, event.held()),
                            fields -> new RetentionEvents.HoldChanged(
                                    fields.get("id", BACKUP_ID), fields.get("held", BOOLEAN))),
                    RetentionRules::validateHold,
                    RetentionRules::applyHold),
            new EventType<>(
                    "cleanup_finished",
                    RetentionEvents.CleanupFinished.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("position", LONG, event.position())
                                    .put("full", BOOLEAN, event.full())
                                    .put("deleted_object_count", LONG, event.deletedObjectCount()),
                            fields -> new RetentionEvents.CleanupFinished(
                                    fields.get("position", LONG),
                                    fields.get("full", BOOLEAN),
                                    fields.get("deleted_object_count", LONG))),
                    RetentionRules::validateCleanup,
                    RetentionRules::applyCleanup));

    private RetentionFormat() {}
}
