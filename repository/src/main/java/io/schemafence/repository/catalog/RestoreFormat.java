package io.schemafence.repository.catalog;

import static io.schemafence.repository.catalog.CommonFormat.BACKUP_ID;
import static io.schemafence.repository.catalog.CommonFormat.HEADER;
import static io.schemafence.repository.catalog.CommonFormat.REASON;
import static io.schemafence.repository.catalog.CommonFormat.RESTORE_ID;
import static io.schemafence.repository.catalog.StoredType.TEXT;
import static io.schemafence.repository.catalog.StoredType.mapOf;

import java.util.List;
import java.util.Map;

/** The stored form of restores and their events. */
final class RestoreFormat {
    private static final StoredType<Map<String, String>> ATTRIBUTES = mapOf(TEXT, TEXT);

    static final StoredType<RestoreEntry> ENTRY = StoredType.ofObject(
            (restore, fields) -> fields.put("id", RESTORE_ID, restore.id())
                    .put("backup_id", BACKUP_ID, restore.backupId())
                    .put("cluster", OwnershipFormat.CLUSTER, restore.cluster())
                    .put("start", HEADER, restore.start())
                    .put("end", HEADER, restore.end())
                    .put("failure", REASON, restore.failure())
                    .put("attributes", ATTRIBUTES, restore.attributes()),
            fields -> new RestoreEntry(
                    fields.get("id", RESTORE_ID),
                    fields.get("backup_id", BACKUP_ID),
                    fields.get("cluster", OwnershipFormat.CLUSTER),
                    fields.get("start", HEADER),
                    fields.getOrNull("end", HEADER),
                    fields.getOrNull("failure", REASON),
                    fields.get("attributes", ATTRIBUTES)));

    static final List<EventType<?>> EVENT_TYPES = List.of(
            new EventType<>(
                    "restore_started",
                    RestoreEvents.RestoreStarted.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("id", RESTORE_ID, event.id())
                                    .put("backup_id", BACKUP_ID, event.backupId())
                                    .put("cluster", OwnershipFormat.CLUSTER, event.cluster())
                                    .put("manager_id", TEXT, event.managerId())
                                    .put("attributes", ATTRIBUTES, event.attributes()),
                            fields -> new RestoreEvents.RestoreStarted(
                                    fields.get("id", RESTORE_ID),
                                    fields.get("backup_id", BACKUP_ID),
                                    fields.get("cluster", OwnershipFormat.CLUSTER),
                                    fields.get("manager_id", TEXT),
                                    fields.get("attributes", ATTRIBUTES))),
                    RestoreRules::validateStart,
                    RestoreRules::applyStart),
            new EventType<>(
                    "restore_updated",
                    RestoreEvents.RestoreUpdated.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("id", RESTORE_ID, event.id())
                                    .put("manager_id", TEXT, event.managerId())
                                    .put("attributes", ATTRIBUTES, event.attributes()),
                            fields -> new RestoreEvents.RestoreUpdated(
                                    fields.get("id", RESTORE_ID),
                                    fields.get("manager_id", TEXT),
                                    fields.get("attributes", ATTRIBUTES))),
                    RestoreRules::validateUpdate,
                    RestoreRules::applyUpdate),
            new EventType<>(
                    "restore_ended",
                    RestoreEvents.RestoreEnded.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("id", RESTORE_ID, event.id())
                                    .put("manager_id", TEXT, event.managerId())
                                    .put("failure", REASON, event.failure())
                                    .put("attributes", ATTRIBUTES, event.attributes()),
                            fields -> new RestoreEvents.RestoreEnded(
                                    fields.get("id", RESTORE_ID),
                                    fields.getOrNull("manager_id", TEXT),
                                    fields.getOrNull("failure", REASON),
                                    fields.get("attributes", ATTRIBUTES))),
                    RestoreRules::validateEnd,
                    RestoreRules::applyEnd));

    private RestoreFormat() {}
}
