package io.schemafence.repository.repair;

import io.schemafence.protocol.id.BackupId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a repair found and changed, or would change in a dry run.
 *
 * @param fault what had stopped the writers, or null
 * @param rewrittenKeys the metadata objects that were written again from their intact copies
 * @param lostPositions the positions inside the log whose records could not be kept, or are lost before a checkpoint, which is no fault
 * @param damagedBackups the listed backups that lack an object
 * @param damagedPoints the recovery points that lack an object
 * @param unlistedWriters the backups and sessions that have objects but no record
 */
public record RepairReport(
        boolean dryRun,
        @Nullable String fault,
        List<String> rewrittenKeys,
        List<Long> lostPositions,
        List<BackupId> damagedBackups,
        List<BackupId> damagedPoints,
        List<String> unlistedWriters) {}
