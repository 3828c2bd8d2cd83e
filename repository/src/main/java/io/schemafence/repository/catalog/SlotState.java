package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import java.time.Instant;

/**
 * The newest slot for which a schedule has started a backup.
 *
 * @param backupId the slot's latest attempt
 * @param satisfied whether that attempt was committed as restorable
 */
public record SlotState(Instant time, BackupId backupId, int attemptCount, boolean satisfied) {}
