package io.schemafence.repository.catalog;

import static io.schemafence.repository.catalog.CommonFormat.INSTANT;
import static io.schemafence.repository.catalog.CommonFormat.PINS;
import static io.schemafence.repository.catalog.CommonFormat.SELECTION;
import static io.schemafence.repository.catalog.CommonFormat.SESSION_ID;
import static io.schemafence.repository.catalog.StoredType.BOOLEAN;
import static io.schemafence.repository.catalog.StoredType.listOf;

import java.util.List;

/** The stored form of series of recovery points and their events. */
final class PointFormat {
    static final StoredType<PointSeries> SERIES = StoredType.ofObject(
            (series, fields) -> fields.put("id", SESSION_ID, series.id())
                    .put("opened_at", INSTANT, series.openedAt())
                    .put("selection", SELECTION, series.selection())
                    .put("pins", PINS, series.pins())
                    .put("open", BOOLEAN, series.open())
                    .put("held", BOOLEAN, series.held()),
            fields -> new PointSeries(
                    fields.get("id", SESSION_ID),
                    fields.get("opened_at", INSTANT),
                    fields.get("selection", SELECTION),
                    fields.get("pins", PINS),
                    fields.get("open", BOOLEAN),
                    fields.get("held", BOOLEAN)));

    static final List<EventType<?>> EVENT_TYPES = List.of(
            new EventType<>(
                    "point_series_opened",
                    PointEvents.SeriesOpened.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("id", SESSION_ID, event.id())
                                    .put("selection", SELECTION, event.selection())
                                    .put("pins", PINS, event.pins()),
                            fields -> new PointEvents.SeriesOpened(
                                    fields.get("id", SESSION_ID),
                                    fields.get("selection", SELECTION),
                                    fields.get("pins", PINS))),
                    PointRules::validateOpen,
                    PointRules::applyOpen),
            new EventType<>(
                    "point_series_expired",
                    PointEvents.SeriesExpired.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("ids", listOf(SESSION_ID), event.ids()),
                            fields -> new PointEvents.SeriesExpired(fields.get("ids", listOf(SESSION_ID)))),
                    PointRules::validateExpiry,
                    PointRules::applyExpiry));

    private PointFormat() {}
}
