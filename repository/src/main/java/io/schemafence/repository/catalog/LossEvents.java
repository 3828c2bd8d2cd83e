package io.schemafence.repository.catalog;

import java.util.List;

/** The event of a loss of data. {@link LossRules} gives its meaning, and {@link RecoveryFormat} its stored form. */
public final class LossEvents {
    private LossEvents() {}

    /** Holds the last sources from before each loss. Refused unless all of them are retained. */
    public record DataLost(List<RecordedLoss> losses) implements CatalogEvent {
        public DataLost {
            losses = List.copyOf(losses);
        }
    }
}
