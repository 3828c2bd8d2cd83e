package io.schemafence.repository.catalog;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The event types of all features. */
final class EventTypes {
    private static final List<EventType<?>> TYPES = Stream.of(
                    BackupFormat.EVENT_TYPES,
                    ControlFormat.EVENT_TYPES,
                    DamageFormat.EVENT_TYPES,
                    OwnershipFormat.EVENT_TYPES,
                    PointFormat.EVENT_TYPES,
                    RecoveryFormat.EVENT_TYPES,
                    RepairFormat.EVENT_TYPES,
                    RestoreFormat.EVENT_TYPES,
                    RetentionFormat.EVENT_TYPES,
                    SessionFormat.EVENT_TYPES)
            .flatMap(List::stream)
            .toList();
    private static final Map<String, EventType<?>> TYPES_BY_NAME =
            TYPES.stream().collect(Collectors.toMap(EventType::name, type -> type));
    private static final Map<Class<?>, EventType<?>> TYPES_BY_CLASS =
            TYPES.stream().collect(Collectors.toMap(EventType::eventClass, type -> type));

    static final StoredType<CatalogEvent> EVENT = new StoredType<>(
            event -> getType(event).encodeEvent(event),
            json -> TYPES_BY_NAME
                    .getOrDefault(json.path("type").asText(), UnknownEvent.TYPE)
                    .storedType()
                    .decode(json));

    private EventTypes() {}

    static Set<String> getNames() {
        return TYPES_BY_NAME.keySet();
    }

    static EventType<?> getType(CatalogEvent event) {
        return event instanceof UnknownEvent
                ? UnknownEvent.TYPE
                : requireNonNull(
                        TYPES_BY_CLASS.get(event.getClass()), () -> "EventTypes does not list " + event.getClass());
    }
}
