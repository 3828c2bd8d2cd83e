package io.schemafence.repository.catalog;

/** An event of a newer format that readers of this format may skip. It changes no state, and is never appended. */
record UnknownEvent(String typeName) implements CatalogEvent {
    static final EventType<UnknownEvent> TYPE = new EventType<>(
            "unknown",
            UnknownEvent.class,
            StoredType.ofObject((event, fields) -> {}, fields -> new UnknownEvent(fields.get("type", StoredType.TEXT))),
            (state, event) -> {
                throw new NewerFormatException("The event type " + event.typeName());
            },
            (next, event) -> {});

    @Override
    public String getTypeName() {
        return typeName;
    }
}
