package io.schemafence.repository.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.function.BiConsumer;

/**
 * Everything that the catalog needs to know about one type of event.
 *
 * @param name the stored value of the field {@code type}
 * @param validator throws {@link CatalogRefusalException} to refuse an append. Replay never calls it, so it may become stricter.
 * @param applier the meaning of a stored event. It must accept every record that any released version has written.
 */
record EventType<E extends CatalogEvent>(
        String name,
        Class<E> eventClass,
        StoredType<E> storedType,
        BiConsumer<CatalogState, E> validator,
        BiConsumer<Transition, E> applier) {
    JsonNode encodeEvent(CatalogEvent event) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("type", event.getTypeName())
                .setAll((ObjectNode) storedType.encode(eventClass.cast(event)));
    }

    void validateEvent(CatalogState state, CatalogEvent event) {
        validator.accept(state, eventClass.cast(event));
    }

    void applyEvent(Transition next, CatalogEvent event) {
        applier.accept(next, eventClass.cast(event));
    }
}
