package io.schemafence.repository.catalog;

import static io.schemafence.repository.catalog.CommonFormat.BACKUP_ID;
import static io.schemafence.repository.catalog.CommonFormat.BLOB;
import static io.schemafence.repository.catalog.CommonFormat.DURATION;
import static io.schemafence.repository.catalog.CommonFormat.EPOCH;
import static io.schemafence.repository.catalog.CommonFormat.HEADER;
import static io.schemafence.repository.catalog.CommonFormat.HOST_ID;
import static io.schemafence.repository.catalog.CommonFormat.INSTANT;
import static io.schemafence.repository.catalog.CommonFormat.PINS;
import static io.schemafence.repository.catalog.CommonFormat.REASON;
import static io.schemafence.repository.catalog.CommonFormat.SELECTION;
import static io.schemafence.repository.catalog.CommonFormat.SESSION_ID;
import static io.schemafence.repository.catalog.StoredType.BOOLEAN;
import static io.schemafence.repository.catalog.StoredType.INTEGER;
import static io.schemafence.repository.catalog.StoredType.LONG;
import static io.schemafence.repository.catalog.StoredType.TEXT;
import static io.schemafence.repository.catalog.StoredType.listOf;

import java.util.List;
import java.util.Map;

/** The stored form of backups and their events. */
final class BackupFormat {
    private static final StoredType<BackupStatus> STATUS = StoredType.ofNames(Map.of(
            "restorable",
            BackupStatus.RESTORABLE,
            "incomplete",
            BackupStatus.INCOMPLETE,
            "data_only",
            BackupStatus.DATA_ONLY));

    private static final StoredType<Coverage> COVERAGE = StoredType.ofNames(
            Map.of("insufficient", Coverage.INSUFFICIENT, "quorum", Coverage.QUORUM, "all", Coverage.ALL));

    private static final StoredType<ScheduleSlot> SLOT = StoredType.ofObject(
            (slot, fields) ->
                    fields.put("schedule_name", TEXT, slot.scheduleName()).put("time", INSTANT, slot.time()),
            fields -> new ScheduleSlot(fields.get("schedule_name", TEXT), fields.get("time", INSTANT)));

    private static final StoredType<BackupParameters> PARAMETERS = StoredType.ofObject(
            (parameters, fields) -> fields.put("selection", SELECTION, parameters.selection())
                    .put("require_all_replicas", BOOLEAN, parameters.requireAllReplicas())
                    .put("timeout", DURATION, parameters.timeout())
                    .put("slot", SLOT, parameters.slot())
                    .put("request_epoch", EPOCH, parameters.requestEpoch()),
            fields -> new BackupParameters(
                    fields.get("selection", SELECTION),
                    fields.get("require_all_replicas", BOOLEAN),
                    fields.get("timeout", DURATION),
                    fields.getOrNull("slot", SLOT),
                    fields.get("request_epoch", EPOCH)));

    private static final StoredType<BackupResult.MissingHost> MISSING_HOST = StoredType.ofObject(
            (host, fields) -> fields.put("host_id", HOST_ID, host.hostId()).put("address", TEXT, host.address()),
            fields -> new BackupResult.MissingHost(fields.get("host_id", HOST_ID), fields.get("address", TEXT)));

    private static final StoredType<BackupResult> RESULT = StoredType.ofObject(
            (result, fields) -> fields.put("root_manifest", BLOB, result.rootManifest())
                    .put("status", STATUS, result.status())
                    .put("schema_epoch", EPOCH, result.schemaEpoch())
                    .put("coverage", COVERAGE, result.coverage())
                    .put("missing_nodes", listOf(MISSING_HOST), result.missingNodes())
                    .put("total_bytes", LONG, result.totalBytes())
                    .put("uploaded_bytes", LONG, result.uploadedBytes())
                    .put("repacked_bytes", LONG, result.repackedBytes())
                    .put("unrestorable_tables", CommonFormat.UNRESTORABLE_TABLES, result.unrestorableTables())
                    .put("roles_incomplete", BOOLEAN, result.rolesIncomplete())
                    .put(
                            "losses",
                            RecoveryFormat.LOSSES,
                            result.losses().equals(DataLosses.NONE) ? null : result.losses()),
            fields -> new BackupResult(
                    fields.get("root_manifest", BLOB),
                    fields.get("status", STATUS),
                    fields.getOrNull("schema_epoch", EPOCH),
                    fields.get("coverage", COVERAGE),
                    fields.get("missing_nodes", listOf(MISSING_HOST)),
                    fields.get("total_bytes", LONG),
                    fields.get("uploaded_bytes", LONG),
                    fields.get("repacked_bytes", LONG),
                    fields.getOrDefault(
                            "unrestorable_tables", CommonFormat.UNRESTORABLE_TABLES, UnrestorableTables.NONE),
                    fields.getOrDefault("roles_incomplete", BOOLEAN, false),
                    fields.getOrDefault("losses", RecoveryFormat.LOSSES, DataLosses.NONE)));

    static final StoredType<BackupEntry> ENTRY = StoredType.ofObject(
            (backup, fields) -> fields.put("id", BACKUP_ID, backup.id())
                    .put("parameters", PARAMETERS, backup.parameters())
                    .put("start", HEADER, backup.start())
                    .put("end", HEADER, backup.end())
                    .put("result", RESULT, backup.result())
                    .put("end_reason", REASON, backup.endReason())
                    .put("damage", DamageFormat.DAMAGE, backup.damage()),
            fields -> new BackupEntry(
                    fields.get("id", BACKUP_ID),
                    fields.get("parameters", PARAMETERS),
                    fields.get("start", HEADER),
                    fields.getOrNull("end", HEADER),
                    fields.getOrNull("result", RESULT),
                    fields.getOrNull("end_reason", REASON),
                    fields.getOrNull("damage", DamageFormat.DAMAGE)));

    static final StoredType<SlotState> SLOT_STATE = StoredType.ofObject(
            (slot, fields) -> fields.put("time", INSTANT, slot.time())
                    .put("backup_id", BACKUP_ID, slot.backupId())
                    .put("attempt_count", INTEGER, slot.attemptCount())
                    .put("satisfied", BOOLEAN, slot.satisfied()),
            fields -> new SlotState(
                    fields.get("time", INSTANT),
                    fields.get("backup_id", BACKUP_ID),
                    fields.get("attempt_count", INTEGER),
                    fields.get("satisfied", BOOLEAN)));

    static final List<EventType<?>> EVENT_TYPES = List.of(
            new EventType<>(
                    "backup_started",
                    BackupEvents.BackupStarted.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("id", BACKUP_ID, event.id())
                                    .put("parameters", PARAMETERS, event.parameters())
                                    .put("cluster", OwnershipFormat.CLUSTER, event.cluster())
                                    .put("manager_id", TEXT, event.managerId())
                                    .put("pins", PINS, event.pins()),
                            fields -> new BackupEvents.BackupStarted(
                                    fields.get("id", BACKUP_ID),
                                    fields.get("parameters", PARAMETERS),
                                    fields.get("cluster", OwnershipFormat.CLUSTER),
                                    fields.get("manager_id", TEXT),
                                    fields.get("pins", PINS))),
                    BackupRules::validateStart,
                    BackupRules::applyStart),
            new EventType<>(
                    "backup_committed",
                    BackupEvents.BackupCommitted.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("id", BACKUP_ID, event.id())
                                    .put("manager_id", TEXT, event.managerId())
                                    .put("result", RESULT, event.result())
                                    .put("reason", REASON, event.reason())
                                    .put("saved_nodes", listOf(HOST_ID), event.savedNodes())
                                    .put("sessions", listOf(SESSION_ID), event.sessions())
                                    .put("damage", DamageFormat.DAMAGE, event.damage()),
                            fields -> new BackupEvents.BackupCommitted(
                                    fields.get("id", BACKUP_ID),
                                    fields.get("manager_id", TEXT),
                                    fields.get("result", RESULT),
                                    fields.getOrNull("reason", REASON),
                                    fields.get("saved_nodes", listOf(HOST_ID)),
                                    fields.getOrDefault("sessions", listOf(SESSION_ID), List.of()),
                                    fields.getOrNull("damage", DamageFormat.DAMAGE))),
                    BackupRules::validateCommit,
                    BackupRules::applyCommit),
            new EventType<>(
                    "backup_aborted",
                    BackupEvents.BackupAborted.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("id", BACKUP_ID, event.id())
                                    .put("manager_id", TEXT, event.managerId())
                                    .put("reason", REASON, event.reason())
                                    .put("partial_nodes", listOf(HOST_ID), event.partialNodes()),
                            fields -> new BackupEvents.BackupAborted(
                                    fields.get("id", BACKUP_ID),
                                    fields.getOrNull("manager_id", TEXT),
                                    fields.get("reason", REASON),
                                    fields.get("partial_nodes", listOf(HOST_ID)))),
                    BackupRules::validateAbort,
                    BackupRules::applyAbort));

    private BackupFormat() {}
}
