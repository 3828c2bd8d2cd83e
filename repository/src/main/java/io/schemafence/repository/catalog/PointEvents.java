package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import java.util.List;

/** The events of a {@link PointSeries}. {@link PointRules} gives their meaning, and {@link PointFormat} their stored form. */
public final class PointEvents {
    private PointEvents() {}

    /** Closes the open series, and protects a new one's prefixes and pins from cleanup. Refused unless every pin is retained. */
    public record SeriesOpened(SessionId id, TableSelection selection, Pins pins) implements CatalogEvent {}

    /** Removes series with all of their points. Refused if one is unknown, held or being restored. */
    public record SeriesExpired(List<SessionId> ids) implements CatalogEvent {
        public SeriesExpired {
            ids = List.copyOf(ids);
        }
    }
}
