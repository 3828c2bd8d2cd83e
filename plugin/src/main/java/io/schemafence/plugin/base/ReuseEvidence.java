package io.schemafence.plugin.base;

import org.apache.cassandra.db.ColumnFamilyStore;

/**
 * What a plan read of a table when it reused the table's base unchanged. While all of it holds, another plan for the same
 * definition and base would do the same.
 *
 * @param additionCount how many of the additions of {@code generation} the base has
 * @param pinnedAtNanos by the log's clock, like {@code expiringAtNanos}, from which the base is due for renewal
 */
record ReuseEvidence(
        String logId,
        ColumnFamilyStore store,
        Generation generation,
        long additionCount,
        PurgedTombstones tombstones,
        long pinnedAtNanos,
        long expiringAtNanos) {}
