package io.schemafence.manager.restore;

import com.fasterxml.jackson.annotation.JsonValue;
import io.schemafence.protocol.id.RestoreId;
import java.time.Instant;
import java.util.Locale;

/**
 * The checks of a restore that are still running, as users see them.
 *
 * @param savedNodeCount the saved nodes that hold the selected tables; 0 until they are known
 * @param describedNodeCount those whose manifests an agent has read
 */
public record PlanningView(
        RestoreId id, String status, Step step, Instant startedAt, int savedNodeCount, int describedNodeCount)
        implements PlanningOutcome {
    public static final String STATUS = "planning";
    public static final String CANCELLED_STATUS = "cancelled";

    /** The string form is the name that users see. */
    public enum Step {
        /** Another restore is being planned, whose tables this one must not take. */
        WAITING,
        READING_BACKUP,
        CHECKING_SCHEMA,
        CHECKING_NODES,
        STARTING;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
