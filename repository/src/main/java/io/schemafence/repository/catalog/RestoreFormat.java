package io.schemafence.repository.catalog;

import static io.schemafence.repository.catalog.CommonFormat.BACKUP_ID;
import static io.schemafence.repository.catalog.CommonFormat.HEADER;
import static io.schemafence.repository.catalog.CommonFormat.HOST_ID;
import static io.schemafence.repository.catalog.CommonFormat.REASON;
import static io.schemafence.repository.catalog.CommonFormat.RESTORE_ID;
import static io.schemafence.repository.catalog.StoredType.BOOLEAN;
import static io.schemafence.repository.catalog.StoredType.INTEGER;
import static io.schemafence.repository.catalog.StoredType.LONG;
import static io.schemafence.repository.catalog.StoredType.TEXT;
import static io.schemafence.repository.catalog.StoredType.listOf;

import com.google.protobuf.ByteString;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The stored form of restores and their events. The defaults convert format 1. */
final class RestoreFormat {
    private static final StoredType<ByteString> BYTES = TEXT.convert(
            bytes -> Base64.getEncoder().encodeToString(bytes.toByteArray()),
            text -> ByteString.copyFrom(Base64.getDecoder().decode(text)));

    private static final StoredType<RestorePhase> PHASE = StoredType.ofNames(Map.of(
            "preparing",
            RestorePhase.PREPARING,
            "creating_schema",
            RestorePhase.CREATING_SCHEMA,
            "importing",
            RestorePhase.IMPORTING,
            "building",
            RestorePhase.BUILDING,
            "finishing",
            RestorePhase.FINISHING,
            "finished",
            RestorePhase.FINISHED));

    private static final StoredType<RestoreNode.State> NODE_STATE = StoredType.ofNames(Map.of(
            "pending",
            RestoreNode.State.PENDING,
            "loading",
            RestoreNode.State.LOADING,
            "filled",
            RestoreNode.State.FILLED));

    private static final StoredType<RestoreNode> NODE = StoredType.ofObject(
            (node, fields) -> fields.put("host_id", HOST_ID, node.hostId())
                    .put("address", TEXT, node.address())
                    .put("state", NODE_STATE, node.state())
                    .put("truncation_digest", TEXT, node.truncationDigest()),
            fields -> new RestoreNode(
                    fields.get("host_id", HOST_ID),
                    fields.get("address", TEXT),
                    fields.get("state", NODE_STATE),
                    fields.getOrNull("truncation_digest", TEXT)));

    private static final StoredType<RestoreScope> SCOPE = StoredType.ofObject(
            (scope, fields) -> fields.put("table_count", INTEGER, scope.tableCount())
                    .put("total_bytes", LONG, scope.totalBytes())
                    .put("replaced_table_count", INTEGER, scope.replacedTableCount())
                    .put("replaced_tables", listOf(TEXT), scope.replacedTables())
                    .put("loads_all_tables", StoredType.BOOLEAN, scope.loadsAllTables() ? true : null)
                    .put("request_sha256", TEXT, scope.requestSha256())
                    .put(
                            "renamed_targets",
                            listOf(TEXT),
                            scope.renamedTargets().isEmpty() ? null : scope.renamedTargets()),
            fields -> new RestoreScope(
                    fields.get("table_count", INTEGER),
                    fields.get("total_bytes", LONG),
                    fields.get("replaced_table_count", INTEGER),
                    fields.get("replaced_tables", listOf(TEXT)),
                    fields.getOrDefault("loads_all_tables", StoredType.BOOLEAN, false),
                    fields.getOrNull("request_sha256", TEXT),
                    fields.getOrDefault("renamed_targets", listOf(TEXT), List.of())));

    private static final StoredType<RestoreProgress> PROGRESS = StoredType.ofObject(
            (progress, fields) -> fields.put("phase", PHASE, progress.phase())
                    .put("downloaded_bytes", LONG, progress.downloadedBytes())
                    .put("restored_bytes", LONG, progress.restoredBytes())
                    .put("nodes", listOf(NODE), progress.nodes())
                    .put("datacenters_without_quorum", listOf(TEXT), progress.datacentersWithoutQuorum())
                    .put("safety_backup_id", BACKUP_ID, progress.safetyBackupId())
                    .put("warnings", listOf(TEXT), progress.warnings())
                    .put("stall_reason", TEXT, progress.stallReason()),
            fields -> new RestoreProgress(
                    fields.get("phase", PHASE),
                    fields.get("downloaded_bytes", LONG),
                    fields.get("restored_bytes", LONG),
                    fields.get("nodes", listOf(NODE)),
                    fields.get("datacenters_without_quorum", listOf(TEXT)),
                    fields.getOrNull("safety_backup_id", BACKUP_ID),
                    fields.get("warnings", listOf(TEXT)),
                    fields.getOrNull("stall_reason", TEXT)));

    private static final StoredType<RestoreEntry.Resumption> RESUMPTION = StoredType.ofObject(
            (resumption, fields) ->
                    fields.put("plan", BYTES, resumption.plan()).put("grants", BYTES, resumption.grants()),
            fields -> new RestoreEntry.Resumption(fields.get("plan", BYTES), fields.get("grants", BYTES)));

    static final StoredType<RestoreEntry> ENTRY = StoredType.ofObject(
            (restore, fields) -> fields.put("id", RESTORE_ID, restore.id())
                    .put("backup_id", BACKUP_ID, restore.backupId())
                    .put("cluster", OwnershipFormat.CLUSTER, restore.cluster())
                    .put("start", HEADER, restore.start())
                    .put("last_update", HEADER, restore.lastUpdate())
                    .put("end", HEADER, restore.end())
                    .put("failure", REASON, restore.failure())
                    .put("scope", SCOPE, restore.scope())
                    .put("progress", PROGRESS, restore.progress())
                    .put("resumption", RESUMPTION, restore.resumption()),
            fields -> new RestoreEntry(
                    fields.get("id", RESTORE_ID),
                    fields.get("backup_id", BACKUP_ID),
                    fields.get("cluster", OwnershipFormat.CLUSTER),
                    fields.get("start", HEADER),
                    fields.getOrDefault(
                            "last_update", HEADER, fields.getOrDefault("end", HEADER, fields.get("start", HEADER))),
                    fields.getOrNull("end", HEADER),
                    fields.getOrNull("failure", REASON),
                    fields.getOrDefault(
                            "scope", SCOPE, RestoreAttributes.read(fields).toScope()),
                    fields.getOrDefault(
                            "progress", PROGRESS, RestoreAttributes.read(fields).toProgress()),
                    readResumption(fields)));

    static final List<EventType<?>> EVENT_TYPES = List.of(
            new EventType<>(
                    "restore_started",
                    RestoreEvents.RestoreStarted.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("id", RESTORE_ID, event.id())
                                    .put("backup_id", BACKUP_ID, event.backupId())
                                    .put("cluster", OwnershipFormat.CLUSTER, event.cluster())
                                    .put("manager_id", TEXT, event.managerId())
                                    .put("plan", BYTES, event.plan())
                                    .put("scope", SCOPE, event.scope())
                                    .put("progress", PROGRESS, event.progress()),
                            fields -> new RestoreEvents.RestoreStarted(
                                    fields.get("id", RESTORE_ID),
                                    fields.get("backup_id", BACKUP_ID),
                                    fields.get("cluster", OwnershipFormat.CLUSTER),
                                    fields.get("manager_id", TEXT),
                                    fields.getOrDefault(
                                            "plan",
                                            BYTES,
                                            RestoreAttributes.read(fields).getPlan()),
                                    fields.getOrDefault(
                                            "scope",
                                            SCOPE,
                                            RestoreAttributes.read(fields).toScope()),
                                    fields.getOrDefault(
                                            "progress",
                                            PROGRESS,
                                            RestoreAttributes.read(fields).toProgress()))),
                    RestoreRules::validateStart,
                    RestoreRules::applyStart),
            new EventType<>(
                    "restore_updated",
                    RestoreEvents.RestoreUpdated.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("id", RESTORE_ID, event.id())
                                    .put("manager_id", TEXT, event.managerId())
                                    .put("progress", PROGRESS, event.progress())
                                    .put("grants", BYTES, event.grants()),
                            fields -> new RestoreEvents.RestoreUpdated(
                                    fields.get("id", RESTORE_ID),
                                    fields.get("manager_id", TEXT),
                                    fields.getOrDefault(
                                            "progress",
                                            PROGRESS,
                                            RestoreAttributes.read(fields).toProgress()),
                                    fields.getOrDefault(
                                            "grants",
                                            BYTES,
                                            RestoreAttributes.read(fields).getGrants()))),
                    RestoreRules::validateUpdate,
                    RestoreRules::applyUpdate),
            new EventType<>(
                    "restore_ended",
                    RestoreEvents.RestoreEnded.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("id", RESTORE_ID, event.id())
                                    .put("manager_id", TEXT, event.managerId())
                                    .put("failure", REASON, event.failure())
                                    .put("progress", PROGRESS, event.progress())
                                    .put("released", BOOLEAN, event.released()),
                            fields -> new RestoreEvents.RestoreEnded(
                                    fields.get("id", RESTORE_ID),
                                    fields.getOrNull("manager_id", TEXT),
                                    fields.getOrNull("failure", REASON),
                                    fields.getOrDefault(
                                            "progress",
                                            PROGRESS,
                                            RestoreAttributes.read(fields).toProgress()),
                                    fields.getOrDefault("released", BOOLEAN, true))),
                    RestoreRules::validateEnd,
                    RestoreRules::applyEnd),
            new EventType<>(
                    "restore_released",
                    RestoreEvents.RestoreReleased.class,
                    StoredType.ofObject(
                            (event, fields) ->
                                    fields.put("id", RESTORE_ID, event.id()).put("manager_id", TEXT, event.managerId()),
                            fields -> new RestoreEvents.RestoreReleased(
                                    fields.get("id", RESTORE_ID), fields.get("manager_id", TEXT))),
                    RestoreRules::validateRelease,
                    RestoreRules::applyRelease),
            new EventType<>(
                    "restore_pending_nodes_changed",
                    RestoreEvents.PendingNodesChanged.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("id", RESTORE_ID, event.id())
                                    .put("nodes", listOf(NODE), event.nodes())
                                    .put("datacenters_without_quorum", listOf(TEXT), event.datacentersWithoutQuorum()),
                            fields -> new RestoreEvents.PendingNodesChanged(
                                    fields.get("id", RESTORE_ID),
                                    fields.get("nodes", listOf(NODE)),
                                    fields.get("datacenters_without_quorum", listOf(TEXT)))),
                    RestoreRules::validatePendingNodes,
                    RestoreRules::applyPendingNodes));

    private RestoreFormat() {}

    private static RestoreEntry.@Nullable Resumption readResumption(StoredFields fields) {
        RestoreAttributes attributes = RestoreAttributes.read(fields);
        return attributes.getPlan().isEmpty()
                ? fields.getOrNull("resumption", RESUMPTION)
                : new RestoreEntry.Resumption(attributes.getPlan(), attributes.getGrants());
    }
}
