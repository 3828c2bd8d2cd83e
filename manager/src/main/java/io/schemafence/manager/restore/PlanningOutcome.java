package io.schemafence.manager.restore;

import io.schemafence.protocol.id.RestoreId;

/** The answer to a request that plans a restore. */
public sealed interface PlanningOutcome permits PlanningOutcome.Planned, PlanningOutcome.Started, PlanningView {
    /** A dry run has ended. */
    record Planned(RestorePreview preview) implements PlanningOutcome {}

    /** The restore exists, on this manager or another. */
    record Started(RestoreId id) implements PlanningOutcome {}
}
