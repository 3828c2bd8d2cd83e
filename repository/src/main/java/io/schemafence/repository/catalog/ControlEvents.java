package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.OperationId;
import io.schemafence.protocol.input.InvalidInputException;
import org.jspecify.annotations.Nullable;

/** The events that change leases and operator settings. {@link ControlRules} gives their meaning, and {@link ControlFormat} their stored form. */
public final class ControlEvents {
    private ControlEvents() {}

    /** Takes over a running operation. Refused unless its lease still has {@code expectedGeneration}. */
    public record LeaseAcquired(OperationId id, String managerId, long expectedGeneration) implements CatalogEvent {}

    /** Pauses or resumes all schedules. */
    public record SchedulePauseChanged(boolean paused) implements CatalogEvent {}

    /** Sets the operator's cap on each node's upload rate: 0 or null for no cap. */
    public record RateLimitChanged(@Nullable Long bytesPerSecond) implements CatalogEvent {
        public RateLimitChanged {
            if (bytesPerSecond != null && bytesPerSecond < 0) {
                throw new InvalidInputException("bytesPerSecond must not be negative, but is " + bytesPerSecond);
            }
        }
    }
}
