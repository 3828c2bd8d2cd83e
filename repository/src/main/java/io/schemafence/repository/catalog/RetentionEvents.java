package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import java.util.List;

/** The events that keep, expire and clean up backups. {@link RetentionRules} gives their meaning, and {@link RetentionFormat} their stored form. */
public final class RetentionEvents {
    private RetentionEvents() {}

    /** Removes backups from the list. Refused if one of them is unknown, running or held. */
    public record BackupsExpired(List<BackupId> ids) implements CatalogEvent {
        public BackupsExpired {
            ids = ids.stream().distinct().toList();
        }
    }

    /** Protects a listed backup from expiry, or releases it. The ID of a recovery point stands for all points. */
    public record HoldChanged(BackupId id, boolean held) implements CatalogEvent {}

    /**
     * Records that a cleanup deleted everything that was deletable at {@code position}.
     *
     * @param full whether it examined every object, not only those of the backups that had changed
     */
    public record CleanupFinished(long position, boolean full, long deletedObjectCount) implements CatalogEvent {}

    /** Replaces the policy of one manager. It applies until it is removed, also after an adoption. */
    public record ManagerPolicyPublished(String managerName, ManagerPolicy policy) implements CatalogEvent {}

    /** Removes the policy of a manager that no longer exists. */
    public record ManagerPolicyRemoved(String managerName) implements CatalogEvent {}
}
