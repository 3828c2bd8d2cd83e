package io.schemafence.manager.simulation;

/** Bugs of a restore's target that the simulation must catch. Each removes one thing on which the procedure relies. */
enum PlantedRestoreBug {
    NONE,
    /** A node imports staged rows into a table that has lost its mark. */
    IMPORT_IGNORES_MARK,
    /** The ring leaves out the replicas that a range movement is adding. */
    RING_OMITS_FUTURE_REPLICAS,
    /** A node acknowledges a fill record without storing it. */
    FILL_RECORD_NOT_STORED,
    /** A node with a new disk has the old disk's fingerprint. */
    NEW_DISK_KEEPS_FINGERPRINT,
    /** A drop revokes grants in spite of their guard. */
    DROP_IGNORES_GUARD,
    /** A table is dropped however long ago its write block was confirmed. */
    DROP_IGNORES_LEASE,
    TRUNCATION_NOT_REPORTED,
    /** Writes are acknowledged in spite of the trigger. */
    WRITES_NOT_BLOCKED,
    /** A table is marked although another restore has filled it since the plan, or dropped although its write block was removed. */
    MARK_IGNORES_EPOCH
}
