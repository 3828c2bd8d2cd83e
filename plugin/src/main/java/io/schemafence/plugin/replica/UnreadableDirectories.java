package io.schemafence.plugin.replica;

import io.schemafence.protocol.format.DataGap;
import java.io.File;
import java.io.IOException;
import java.util.Set;
import org.apache.cassandra.db.DisallowedDirectories;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.FBUtilities;
import org.slf4j.LoggerFactory;

/**
 * Opens a gap in each table whose directory {@code disk_failure_policy: best_effort} has marked as unreadable. Cassandra
 * drops its SSTables, and sends no notification if the disk also rejects the transaction log. Thread-safe.
 */
final class UnreadableDirectories {
    private final DisallowedDirectories directories;
    private final GapLedger ledger;
    private volatile int recordedCount;

    UnreadableDirectories(GapLedger ledger) {
        this.ledger = ledger;
        try {
            directories = (DisallowedDirectories) FBUtilities.getProtectedField(DisallowedDirectories.class, "instance")
                    .get(null);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The count never falls during a process. */
    int countDirectories() {
        return directories.getUnreadableDirectories().size();
    }

    boolean hasUnrecordedLoss() {
        return countDirectories() > recordedCount;
    }

    void recordLosses() throws IOException {
        Set<File> unreadable = directories.getUnreadableDirectories();
        if (unreadable.size() > recordedCount) {
            ledger.recordTableLosses(
                    ClusterMetadata.current(),
                    table -> unreadable.stream()
                            .anyMatch(directory -> directory.getName().endsWith(table.id.toHexString())),
                    DataGap.Cause.FILES_LOST,
                    System.currentTimeMillis());
            LoggerFactory.getLogger(UnreadableDirectories.class)
                    .warn("schemafence reports files_lost: the table directories {} are unreadable", unreadable);
            recordedCount = unreadable.size();
        }
    }
}
