package io.schemafence.manager.simulation;

/** Bugs that the simulation must catch. Each is planted at a boundary of the product code, which has no switch for it. */
public enum PlantedBug {
    NONE,
    /** An agent reports its upload as done, and writes its manifest, while packs are still being written. */
    MANIFEST_BEFORE_DATA,
    /** Cleanup reads a catalog from which the pins of backups and restores are removed. */
    CLEANUP_IGNORES_PINS,
    /** An agent numbers the packs of each attempt from 0 under the same prefix. */
    KEY_USED_TWICE,
    /** The store client sends a failed write again under the same key. */
    RETRY_KEEPS_KEY,
    /** A write with an unknown outcome counts as acknowledged if its object exists. */
    LISTED_OBJECT_TRUSTED,
    /** A record that loses its position is written to the next free one unchanged. */
    RETRY_WITHOUT_VALIDATION,
    /** A process takes each catalog record that it has read or written from memory. */
    CACHED_RECORDS_TRUSTED,
    /** A catalog record gets no mirror. */
    RECORD_STORED_ONCE,
    /** Root manifests and schema layers get no copy. */
    MANIFEST_STORED_ONCE,
    /** The barrier answers with the epoch from before the coordinator's snapshot. */
    BARRIER_BEFORE_SNAPSHOT,
    /** A node that has lost rows reports no data gap. */
    DISK_LOSS_UNREPORTED,
    /** A node that streams a range from a replica with a data gap reports none. */
    GAP_NOT_INHERITED,
    /** The report of a node that has not seen the last replication change is accepted. */
    LAGGING_GAP_REPORT_ACCEPTED,
    /** The placement history holds only the last placement. */
    COVERAGE_FROM_ONE_PLACEMENT,
    /** The run after a failed one covers its positions but lacks its records, which no check of the manifest can see. */
    LOG_GAP_IGNORED,
    /** After a failed renewal, an agent combines files of the old base with the position of the new one. */
    BASES_MIXED,
    /** A cut ends at the last periodic sync of the commit log. */
    CUT_WITHOUT_SYNC,
    /** An agent uses its base and runs although their session has closed. */
    CUT_IGNORES_PINS,
    /** The sessions that an agent needs do not reach the manager. */
    NEEDED_SESSION_CLOSED,
    /** Cleanup reads a catalog in which no series of recovery points has pins. */
    CLEANUP_IGNORES_SERIES,
    /** In a recovery point, an agent uses objects that the series has not pinned. */
    POINT_IGNORES_PINS,
    /** An agent stores a point's manifest under the point's ID, which no catalog record names. */
    POINT_OUTSIDE_SERIES
}
