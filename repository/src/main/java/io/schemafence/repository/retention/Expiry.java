package io.schemafence.repository.retention;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.Refusal;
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
     * @throws io.schemafence.repository.catalog.CatalogRefusalException if one is unknown, running or held, in a dry run too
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
            return dryRun || ids.isEmpty() ? Optional.empty() : Optional.of(new RetentionEvents.BackupsExpired(ids));
        });
        return List.copyOf(ids);
    }
}
