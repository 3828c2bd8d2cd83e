package io.schemafence.manager.simulation;

import com.google.common.hash.Hashing;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogEvent;
import io.schemafence.repository.catalog.Pins;
import io.schemafence.repository.catalog.PointEvents;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.time.Clock;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** Plants the catalog bugs. */
final class CatalogBugs {
    private static final Pattern POSITION = Pattern.compile("\"position\":(\\d+)");
    private static final String CONTENT_FIELD = "\"content\":";

    private CatalogBugs() {}

    /** Returns a private copy of {@code catalog} in which nothing was ever pinned. */
    static Catalog copyWithoutPins(Catalog catalog) {
        Catalog copy = new Catalog(new MemoryObjectStore(), Clock.systemUTC(), checkpoint -> {});
        long lastPosition = catalog.read().position();
        for (long position = 1; position <= lastPosition; position++) {
            CatalogEvent event = catalog.readRecord(position).event();
            if (event instanceof BackupEvents.BackupStarted start) {
                copy.append(
                        "copy",
                        new BackupEvents.BackupStarted(
                                start.id(), start.parameters(), start.cluster(), start.managerId(), Pins.NONE));
            } else if (!event.getTypeName().matches("restore_.*|cleanup_.*")) {
                copy.append("copy", event);
            }
        }
        return copy;
    }

    /** Returns a private copy of {@code catalog} in which no series of recovery points has pins. */
    static Catalog copyWithoutSeriesPins(Catalog catalog) {
        Catalog copy = new Catalog(new MemoryObjectStore(), Clock.systemUTC(), checkpoint -> {});
        LongStream.rangeClosed(1, catalog.read().position())
                .mapToObj(position -> catalog.readRecord(position).event())
                .forEach(event -> copy.append(
                        "copy",
                        event instanceof PointEvents.SeriesOpened opening
                                ? new PointEvents.SeriesOpened(opening.id(), opening.selection(), Pins.NONE)
                                : event));
        return copy;
    }

    /** Writes a stored record at the first free position after its own. */
    static void appendWithoutValidation(ObjectStore store, byte[] record) {
        String envelope = new String(record, StandardCharsets.UTF_8);
        Matcher content = POSITION.matcher(
                envelope.substring(envelope.indexOf(CONTENT_FIELD) + CONTENT_FIELD.length(), envelope.length() - 1));
        long position =
                Long.parseLong(content.results().findFirst().orElseThrow().group(1));
        boolean isCreated = false;
        while (!isCreated) {
            position++;
            String json = content.replaceFirst("\"position\":" + position);
            isCreated = store.createIfAbsent(
                    String.format(Locale.ROOT, "catalog/records/%010d/%012d.json", position / 100, position),
                    ("{\"sha256\":\"" + Hashing.sha256().hashString(json, StandardCharsets.UTF_8) + "\","
                                    + CONTENT_FIELD + json + "}")
                            .getBytes(StandardCharsets.UTF_8));
        }
    }
}
