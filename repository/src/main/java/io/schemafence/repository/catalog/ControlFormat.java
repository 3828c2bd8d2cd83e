package io.schemafence.repository.catalog;

import static io.schemafence.repository.catalog.CommonFormat.OPERATION_ID;
import static io.schemafence.repository.catalog.StoredType.BOOLEAN;
import static io.schemafence.repository.catalog.StoredType.LONG;
import static io.schemafence.repository.catalog.StoredType.TEXT;

import java.util.List;

/** The stored form of leases and of the events that change them or the operator's settings. */
final class ControlFormat {
    static final StoredType<Lease> LEASE = StoredType.ofObject(
            (lease, fields) ->
                    fields.put("manager_id", TEXT, lease.managerId()).put("generation", LONG, lease.generation()),
            fields -> new Lease(fields.get("manager_id", TEXT), fields.get("generation", LONG)));

    static final List<EventType<?>> EVENT_TYPES = List.of(
            new EventType<>(
                    "lease_acquired",
                    ControlEvents.LeaseAcquired.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("id", OPERATION_ID, event.id())
                                    .put("manager_id", TEXT, event.managerId())
                                    .put("expected_generation", LONG, event.expectedGeneration()),
                            fields -> new ControlEvents.LeaseAcquired(
                                    fields.get("id", OPERATION_ID),
                                    fields.get("manager_id", TEXT),
                                    fields.get("expected_generation", LONG))),
                    ControlRules::validateTakeover,
                    ControlRules::applyTakeover),
            new EventType<>(
                    "schedule_pause_changed",
                    ControlEvents.SchedulePauseChanged.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("paused", BOOLEAN, event.paused()),
                            fields -> new ControlEvents.SchedulePauseChanged(fields.get("paused", BOOLEAN))),
                    (state, event) -> {},
                    ControlRules::applyPause),
            new EventType<>(
                    "rate_limit_changed",
                    ControlEvents.RateLimitChanged.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("bytes_per_second", LONG, event.bytesPerSecond()),
                            fields -> new ControlEvents.RateLimitChanged(fields.getOrNull("bytes_per_second", LONG))),
                    (state, event) -> {},
                    ControlRules::applyRateLimit));

    private ControlFormat() {}
}
