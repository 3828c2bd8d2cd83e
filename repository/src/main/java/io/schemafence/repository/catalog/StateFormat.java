package io.schemafence.repository.catalog;

import static io.schemafence.repository.catalog.CommonFormat.BACKUP_ID;
import static io.schemafence.repository.catalog.CommonFormat.HOST_ID;
import static io.schemafence.repository.catalog.CommonFormat.OPERATION_ID;
import static io.schemafence.repository.catalog.CommonFormat.PARTIAL_UPLOAD;
import static io.schemafence.repository.catalog.CommonFormat.PINS;
import static io.schemafence.repository.catalog.CommonFormat.RESTORE_ID;
import static io.schemafence.repository.catalog.CommonFormat.WRITER_ID;
import static io.schemafence.repository.catalog.StoredType.BOOLEAN;
import static io.schemafence.repository.catalog.StoredType.INTEGER;
import static io.schemafence.repository.catalog.StoredType.LONG;
import static io.schemafence.repository.catalog.StoredType.TEXT;
import static io.schemafence.repository.catalog.StoredType.listOf;
import static io.schemafence.repository.catalog.StoredType.mapOf;

import java.util.List;
import java.util.Map;

/** The stored form of the catalog's state, which is the content of a checkpoint. */
final class StateFormat {
    static final StoredType<LogState> LOG = StoredType.ofObject(
            (log, fields) -> fields.put("sha256", TEXT, log.sha256())
                    .put("min_writer_version", INTEGER, log.minWriterVersion())
                    .put("location", TEXT, log.location()),
            fields -> new LogState(
                    fields.get("sha256", TEXT),
                    fields.get("min_writer_version", INTEGER),
                    fields.getOrNull("location", TEXT)));

    private static final StoredType<ReuseState> REUSE = StoredType.ofObject(
            (reuse, fields) -> fields.put("pins", mapOf(BACKUP_ID, PINS), reuse.pins())
                    .put("member_since", mapOf(HOST_ID, LONG), reuse.memberSince())
                    .put("partial_uploads", listOf(PARTIAL_UPLOAD), reuse.partialUploads())
                    .put("damaged_keys", mapOf(TEXT, LONG), reuse.damagedKeys()),
            fields -> new ReuseState(
                    fields.get("pins", mapOf(BACKUP_ID, PINS)),
                    fields.get("member_since", mapOf(HOST_ID, LONG)),
                    fields.get("partial_uploads", listOf(PARTIAL_UPLOAD)),
                    fields.get("damaged_keys", mapOf(TEXT, LONG))));

    private static final StoredType<ReuseGraph.Group> GROUP = StoredType.ofObject(
            (group, fields) -> fields.put("backups", listOf(BACKUP_ID), group.backups())
                    .put("uploads", listOf(WRITER_ID), group.uploads()),
            fields -> new ReuseGraph.Group(
                    fields.get("backups", listOf(BACKUP_ID)), fields.get("uploads", listOf(WRITER_ID))));

    private static final StoredType<ReuseGraph> GRAPH = StoredType.ofObject(
            (graph, fields) -> fields.put("groups", listOf(GROUP), graph.groups()),
            fields -> new ReuseGraph(fields.get("groups", listOf(GROUP))));

    private static final StoredType<CleanupState> CLEANUP = StoredType.ofObject(
            (cleanup, fields) -> fields.put("pending_backups", mapOf(BACKUP_ID, LONG), cleanup.pendingBackups())
                    .put("graph", GRAPH, cleanup.graph())
                    .put("ended_since_full_cleanup", LONG, cleanup.endedSinceFullCleanup())
                    .put("removed_backups", listOf(BACKUP_ID), cleanup.removedBackups()),
            fields -> new CleanupState(
                    fields.get("pending_backups", mapOf(BACKUP_ID, LONG)),
                    fields.get("graph", GRAPH),
                    fields.get("ended_since_full_cleanup", LONG),
                    fields.get("removed_backups", listOf(BACKUP_ID))));

    static final StoredType<CatalogState> STATE = StoredType.ofObject(
            (state, fields) -> fields.put("position", LONG, state.position())
                    .put("owner", OwnershipFormat.CLUSTER, state.owner())
                    .put("backups", mapOf(BACKUP_ID, BackupFormat.ENTRY), state.backups())
                    .put("expired_backups", mapOf(BACKUP_ID, BackupFormat.ENTRY), state.expiredBackups())
                    .put("holds", listOf(BACKUP_ID), state.holds())
                    .put("restores", mapOf(RESTORE_ID, RestoreFormat.ENTRY), state.restores())
                    .put("leases", mapOf(OPERATION_ID, ControlFormat.LEASE), state.leases())
                    .put("slots", mapOf(TEXT, BackupFormat.SLOT_STATE), state.slots())
                    .put("manager_policies", mapOf(TEXT, RetentionFormat.MANAGER_POLICY), state.managerPolicies())
                    .put("schedule_paused", BOOLEAN, state.schedulePaused())
                    .put("rate_limit_bytes_per_second", LONG, state.rateLimitBytesPerSecond())
                    .put("reuse", REUSE, state.reuse())
                    .put("cleanup", CLEANUP, state.cleanup())
                    .put("sessions", SessionFormat.STATE, state.sessions())
                    .put(
                            "point_series",
                            listOf(PointFormat.SERIES),
                            state.pointSeries().isEmpty() ? null : state.pointSeries())
                    .put("repairs", RepairFormat.STATE, state.repairs())
                    .put("recovery", RecoveryFormat.STATE, state.recovery())
                    .put("log", LOG, state.log()),
            fields -> new CatalogState(
                    fields.get("position", LONG),
                    fields.getOrNull("owner", OwnershipFormat.CLUSTER),
                    fields.get("backups", mapOf(BACKUP_ID, BackupFormat.ENTRY)),
                    fields.get("expired_backups", mapOf(BACKUP_ID, BackupFormat.ENTRY)),
                    fields.get("holds", listOf(BACKUP_ID)),
                    fields.get("restores", mapOf(RESTORE_ID, RestoreFormat.ENTRY)),
                    fields.get("leases", mapOf(OPERATION_ID, ControlFormat.LEASE)),
                    fields.get("slots", mapOf(TEXT, BackupFormat.SLOT_STATE)),
                    fields.getOrDefault("manager_policies", mapOf(TEXT, RetentionFormat.MANAGER_POLICY), Map.of()),
                    fields.get("schedule_paused", BOOLEAN),
                    fields.getOrNull("rate_limit_bytes_per_second", LONG),
                    fields.get("reuse", REUSE),
                    fields.get("cleanup", CLEANUP),
                    fields.getOrDefault("sessions", SessionFormat.STATE, SessionState.EMPTY),
                    fields.getOrDefault("point_series", listOf(PointFormat.SERIES), List.of()),
                    fields.getOrDefault("repairs", RepairFormat.STATE, RepairState.EMPTY),
                    fields.getOrDefault("recovery", RecoveryFormat.STATE, RecoveryState.EMPTY),
                    fields.get("log", LOG)));

    private StateFormat() {}
}
