package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.selection.TableSelection;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What was requested of a backup: all that another manager needs to finish it.
 *
 * @param requireAllReplicas whether only coverage {@code all} counts as restorable
 * @param timeout the time from the start to the backup's deadline
 * @param slot null unless a schedule started the backup
 * @param requestEpoch an epoch at or before the request, from which the placement history is needed
 */
public record BackupParameters(
        TableSelection selection,
        boolean requireAllReplicas,
        Duration timeout,
        @Nullable ScheduleSlot slot,
        Epoch requestEpoch) {}
