package io.schemafence.repository.catalog;

import static io.schemafence.repository.catalog.CommonFormat.BACKUP_ID;
import static io.schemafence.repository.catalog.StoredType.BOOLEAN;
import static io.schemafence.repository.catalog.StoredType.INTEGER;
import static io.schemafence.repository.catalog.StoredType.LONG;
import static io.schemafence.repository.catalog.StoredType.TEXT;
import static io.schemafence.repository.catalog.StoredType.listOf;

import java.time.ZoneId;
import java.util.List;

/** The stored form of the events that keep, expire and clean up backups. */
final class RetentionFormat {
    private static final StoredType<ZoneId> ZONE = TEXT.convert(ZoneId::getId, ZoneId::of);

    private static final StoredType<RetentionPolicy> RETENTION = StoredType.ofObject(
            (policy, fields) -> fields.put("last", INTEGER, policy.last())
                    .put("hourly", INTEGER, policy.hourly())
                    .put("daily", INTEGER, policy.daily())
                    .put("weekly", INTEGER, policy.weekly())
                    .put("monthly", INTEGER, policy.monthly())
                    .put("time_zone", ZONE, policy.zone()),
            fields -> new RetentionPolicy(
                    fields.get("last", INTEGER),
                    fields.get("hourly", INTEGER),
                    fields.get("daily", INTEGER),
                    fields.get("weekly", INTEGER),
                    fields.get("monthly", INTEGER),
                    fields.get("time_zone", ZONE)));

    static final StoredType<ManagerPolicy> MANAGER_POLICY = StoredType.ofObject(
            (policy, fields) -> fields.put("published", BOOLEAN, policy.published())
                    .put("retention", RETENTION, policy.retention())
                    .put("schedule_names", listOf(TEXT), policy.scheduleNames())
                    .put("continuous", SessionFormat.LOG_POLICY, policy.log()),
            fields -> new ManagerPolicy(
                    fields.get("published", BOOLEAN),
                    fields.getOrNull("retention", RETENTION),
                    fields.get("schedule_names", listOf(TEXT)),
                    fields.getOrNull("continuous", SessionFormat.LOG_POLICY)));

    static final List<EventType<?>> EVENT_TYPES = List.of(
            new EventType<>(
                    "manager_policy_published",
                    RetentionEvents.ManagerPolicyPublished.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("manager_name", TEXT, event.managerName())
                                    .put("policy", MANAGER_POLICY, event.policy()),
                            fields -> new RetentionEvents.ManagerPolicyPublished(
                                    fields.get("manager_name", TEXT), fields.get("policy", MANAGER_POLICY))),
                    (state, event) -> {},
                    (next, event) -> next.managerPolicies.put(event.managerName(), event.policy())),
            new EventType<>(
                    "manager_policy_removed",
                    RetentionEvents.ManagerPolicyRemoved.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("manager_name", TEXT, event.managerName()),
                            fields -> new RetentionEvents.ManagerPolicyRemoved(fields.get("manager_name", TEXT))),
                    (state, event) -> {},
                    (next, event) -> next.managerPolicies.remove(event.managerName())),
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
