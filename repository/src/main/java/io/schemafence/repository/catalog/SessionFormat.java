package io.schemafence.repository.catalog;

import static io.schemafence.repository.catalog.CommonFormat.PINS;
import static io.schemafence.repository.catalog.CommonFormat.SESSION_ID;
import static io.schemafence.repository.catalog.StoredType.LONG;
import static io.schemafence.repository.catalog.StoredType.listOf;
import static io.schemafence.repository.catalog.StoredType.mapOf;

import java.time.Duration;
import java.util.List;

/** The stored form of upload sessions and their events. */
final class SessionFormat {
    static final StoredType<SessionState> STATE = StoredType.ofObject(
            (state, fields) -> fields.put("open", mapOf(SESSION_ID, PINS), state.open())
                    .put("closed", mapOf(SESSION_ID, LONG), state.closed())
                    .put("removed", listOf(SESSION_ID), state.removed())
                    .put(
                            "requested_selections",
                            listOf(CommonFormat.SELECTION),
                            state.requested().selections().isEmpty()
                                    ? null
                                    : state.requested().selections()),
            fields -> new SessionState(
                    fields.get("open", mapOf(SESSION_ID, PINS)),
                    fields.get("closed", mapOf(SESSION_ID, LONG)),
                    fields.get("removed", listOf(SESSION_ID)),
                    new RequestedSelections(
                            fields.getOrDefault("requested_selections", listOf(CommonFormat.SELECTION), List.of()))));

    static final StoredType<LogPolicy> LOG_POLICY = StoredType.ofObject(
            (policy, fields) -> fields.put("base_age", CommonFormat.DURATION, policy.baseAge())
                    .put("selections", listOf(CommonFormat.SELECTION), policy.selections())
                    .put("window", CommonFormat.DURATION, policy.window().isZero() ? null : policy.window()),
            fields -> new LogPolicy(
                    fields.get("base_age", CommonFormat.DURATION),
                    fields.get("selections", listOf(CommonFormat.SELECTION)),
                    fields.getOrDefault("window", CommonFormat.DURATION, Duration.ZERO)));

    static final List<EventType<?>> EVENT_TYPES = List.of(
            new EventType<>(
                    "session_opened",
                    SessionEvents.SessionOpened.class,
                    StoredType.ofObject(
                            (event, fields) ->
                                    fields.put("id", SESSION_ID, event.id()).put("pins", PINS, event.pins()),
                            fields -> new SessionEvents.SessionOpened(
                                    fields.get("id", SESSION_ID), fields.get("pins", PINS))),
                    SessionRules::validateOpen,
                    SessionRules::applyOpen),
            new EventType<>(
                    "session_closed",
                    SessionEvents.SessionClosed.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("id", SESSION_ID, event.id()),
                            fields -> new SessionEvents.SessionClosed(fields.get("id", SESSION_ID))),
                    SessionRules::validateClose,
                    SessionRules::applyClose));

    private SessionFormat() {}
}
