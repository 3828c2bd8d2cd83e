package io.schemafence.manager.restore.plan;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.RestoreId;
import java.util.Set;

/**
 * What a restore can take over from the failed or cancelled restores that it repeats. Their late imports bring the same rows, and
 * importing a row twice changes nothing, so it may fill their marked tables although those hold data.
 *
 * @param restoreIds the ended restores of the same backup, with an equivalent request
 * @param truncatedTableIds the target tables that any node has ever truncated
 * @param completedTables the qualified names of the tables that the nodes have recorded as restored from that backup, or by those restores
 */
public record Repetition(Set<String> restoreIds, Set<ByteString> truncatedTableIds, Set<String> completedTables) {
    public static final Repetition NONE = new Repetition(Set.of(), Set.of(), Set.of());

    /** Returns whether the restore goes on filling {@code existing}. After a crash, Accord would replay truncated writes over its rows. */
    boolean continuesTable(TableDefinition existing) {
        return restoreIds.contains(existing.getFillingRestoreId())
                && !(TablePlans.mayUseAccord(existing) && truncatedTableIds.contains(existing.getId()));
    }

    /** Returns whether {@code existing} still holds all that was imported into it. */
    boolean keepsImports(TableDefinition existing) {
        return continuesTable(existing) && !truncatedTableIds.contains(existing.getId());
    }

    /** Returns whether one of the repeated restores has created and completed {@code existing}. */
    boolean hasCompleted(TableDefinition existing) {
        TableName name = TableName.of(existing);
        return existing.getFillingRestoreId().isEmpty()
                && completedTables.contains(name.toString())
                && !truncatedTableIds.contains(existing.getId())
                && restoreIds.stream()
                        .anyMatch(id -> RestorePlanner.deriveTargetId(RestoreId.parse(id), name)
                                .equals(existing.getId()));
    }
}
