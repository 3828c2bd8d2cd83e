package io.schemafence.repository.catalog;

/** A change to a repository's state. {@link EventTypes} lists the implementations, each of which states when it is refused. */
public interface CatalogEvent {
    /** Returns the stored name of the event's type, such as {@code backup_started}. */
    default String getTypeName() {
        return EventTypes.getType(this).name();
    }
}
