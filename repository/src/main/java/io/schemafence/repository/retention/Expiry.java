package io.schemafence.repository.retention;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.repository.catalog.RetentionPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Removes backups from the catalog. Their objects stay until a cleanup. */
public final class Expiry {
    private final Catalog catalog;

    public Expiry(Catalog catalog) {
        this.catalog = catalog;
    }

    /**
     * Expires all of the named backups or none, and returns their IDs.
     *
     * @throws io.schemafence.repository.catalog.CatalogRefusalException if one is unknown, running, held or the safety backup of a running restore, in a dry run too
     */
    public List<BackupId> expireBackups(String actor, List<BackupId> ids, boolean dryRun) {
        ids.stream()
                .filter(id ->
                        id.isPoint() && catalog.read().findSeriesOfPoint(id).isPresent())
                .findAny()
                .ifPresent(id -> {
                    throw new CatalogRefusalException(
                            Refusal.NOT_FOUND,
                            id
                                    + " is a recovery point, not a backup. Points expire with continuous.window, or by `cleanup` in a full store");
                });
        return expireSelected(actor, state -> ids.stream().distinct().toList(), dryRun);
    }

    /** Expires what {@link Retention#selectExpired} selects in the state directly before the record, and returns the IDs. */
    public List<BackupId> applyPolicy(String actor, RetentionPolicy policy, boolean dryRun) {
        return expireSelected(actor, state -> Retention.selectExpired(state, policy), dryRun);
    }

    private List<BackupId> expireSelected(
            String actor, Function<CatalogState, List<BackupId>> selector, boolean dryRun) {
        List<BackupId> ids = new ArrayList<>();
        catalog.appendIfPresent(actor, state -> {
            ids.clear();
            ids.addAll(selector.apply(state));
            ids.forEach(state::checkExpirable);
            ids.forEach(id -> checkRestoreHasEnded(state, state.getBackup(id)));
            return dryRun || ids.isEmpty() ? Optional.empty() : Optional.of(new RetentionEvents.BackupsExpired(ids));
        });
        return List.copyOf(ids);
    }

    /** This is no rule of the catalog, because catalogs of earlier versions can have such an expiry. */
    private static void checkRestoreHasEnded(CatalogState state, BackupEntry backup) {
        if (!backup.isCommitted() || !backup.isSafetyBackup()) {
            return;
        }
        RestoreEntry restore = state.restores().get(new RestoreId(backup.start().actor()));
        if (restore != null && restore.isRunning()) {
            throw new CatalogRefusalException(
                    Refusal.STILL_RUNNING,
                    "Backup " + backup.id() + " is the safety backup of " + restore.id()
                            + ", which is running; wait until it ends, or cancel it");
        }
    }
}
