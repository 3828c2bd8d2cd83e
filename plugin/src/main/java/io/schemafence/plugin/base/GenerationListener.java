package io.schemafence.plugin.base;

import org.apache.cassandra.db.lifecycle.Tracker;
import org.apache.cassandra.notifications.INotification;

/** Follows {@link TableGenerations}, under its monitor, before the operation that caused an event returns. */
public interface GenerationListener {
    GenerationListener NONE = new GenerationListener() {};

    /** Each later notification of {@code tracker} is passed on. */
    default void addTable(Tracker tracker) {}

    /** The generation of {@code tracker} reflects {@code notification} already. */
    default void handleNotification(INotification notification, Tracker tracker) {}

    default void endGeneration(Tracker tracker) {}

    /** No table is observed any more. */
    default void removeTables() {}
}
