package io.schemafence.manager.backup;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupParameters;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.catalog.ScheduleSlot;
import org.jspecify.annotations.Nullable;

/**
 * A request to start a backup.
 *
 * @param actor who asked, for the audit log
 * @param requireAllReplicas requires coverage {@code all} even if the manager's settings do not
 * @param id chosen by the client, so that repeating the request on another manager starts no second backup
 * @param slot null unless a schedule asks
 */
public record BackupRequest(
        String actor,
        TableSelection selection,
        boolean requireAllReplicas,
        BackupId id,
        @Nullable ScheduleSlot slot) {
    public BackupRequest(String actor, TableSelection selection) {
        this(actor, selection, false, BackupId.generate(), null);
    }

    /** Refuses unless {@code recorded}, the parameters of the backup with this ID, have what this request asks for. */
    public void checkSatisfiedBy(BackupParameters recorded) {
        // A manager's settings can require all replicas although the request does not.
        if (!recorded.selection().equals(selection) || (requireAllReplicas && !recorded.requireAllReplicas())) {
            throw new CatalogRefusalException(
                    Refusal.DUPLICATE_ID,
                    "Backup " + id + " already exists with includes "
                            + recorded.selection().includes() + ", excludes "
                            + recorded.selection().excludes() + " and require_all_replicas "
                            + recorded.requireAllReplicas() + ". Choose a new id for another request");
        }
    }
}
