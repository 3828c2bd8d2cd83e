package io.schemafence.repository.catalog;

import static io.schemafence.repository.catalog.CommonFormat.WRITER_ID;
import static io.schemafence.repository.catalog.StoredType.TEXT;
import static io.schemafence.repository.catalog.StoredType.listOf;

import java.util.List;

/** The stored form of repairs and their events. */
final class RepairFormat {
    static final StoredType<RepairState> STATE = StoredType.ofObject(
            (state, fields) -> fields.put("record_hashes", listOf(TEXT), state.recordHashes())
                    .put("dismissed_witnesses", listOf(TEXT), state.dismissedWitnesses())
                    .put("unlisted_writers", listOf(WRITER_ID), state.unlistedWriters()),
            fields -> new RepairState(
                    fields.get("record_hashes", listOf(TEXT)),
                    fields.get("dismissed_witnesses", listOf(TEXT)),
                    fields.get("unlisted_writers", listOf(WRITER_ID))));

    static final List<EventType<?>> EVENT_TYPES = List.of(
            new EventType<>(
                    "catalog_repaired",
                    RepairEvents.CatalogRepaired.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("fault", TEXT, event.fault())
                                    .put("dismissed_witnesses", listOf(TEXT), event.dismissedWitnesses())
                                    .put("unlisted_writers", listOf(WRITER_ID), event.unlistedWriters()),
                            fields -> new RepairEvents.CatalogRepaired(
                                    fields.get("fault", TEXT),
                                    fields.get("dismissed_witnesses", listOf(TEXT)),
                                    fields.get("unlisted_writers", listOf(WRITER_ID)))),
                    (state, event) -> {},
                    RepairRules::applyRepair),
            new EventType<>(
                    "writers_discarded",
                    RepairEvents.WritersDiscarded.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("ids", listOf(WRITER_ID), event.ids()),
                            fields -> new RepairEvents.WritersDiscarded(fields.get("ids", listOf(WRITER_ID)))),
                    RepairRules::validateDiscard,
                    RepairRules::applyDiscard),
            new EventType<>(
                    "record_lost",
                    RepairEvents.RecordLost.class,
                    StoredType.ofObject(
                            (event, fields) -> fields.put("detail", TEXT, event.detail()),
                            fields -> new RepairEvents.RecordLost(fields.get("detail", TEXT))),
                    (state, event) -> {},
                    (next, event) -> {}));

    private RepairFormat() {}
}
