package io.schemafence.manager.coverage;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.DataLosses;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the repository knows of keyspaces that may have been dropped since a loss of data.
 *
 * @param ownership the replicas of each keyspace in its last backups
 * @param pointLosses the losses that the newest recovery point reports
 */
public record LossBaseline(List<KeyspaceOwnership> ownership, DataLosses pointLosses) {
    public static final LossBaseline NONE = new LossBaseline(List.of(), DataLosses.NONE);

    private static final Logger LOGGER = LoggerFactory.getLogger(LossBaseline.class);

    /** Skips the backups of a former owner, and those whose root manifest is lost. */
    public static LossBaseline readBaseline(
            ObjectStore store, Function<BlobReference, RootManifest> manifestReader, CatalogState state) {
        BackupHistory history = new BackupHistory(state);
        List<KeyspaceOwnership> ownership = new ArrayList<>();
        for (BackupEntry backup : history.listLastBeforeLoss(TableSet.ALL_TABLES).stream()
                .distinct()
                .filter(last -> !state.precedesOwner(last))
                .toList()) {
            try {
                RootManifest root = manifestReader.apply(backup.requireResult().rootManifest());
                root.getOwnershipList()
                        .forEach(group -> ownership.add(group.toBuilder()
                                .clearKeyspaces()
                                .addAllKeyspaces(group.getKeyspacesList().stream()
                                        .filter(keyspace -> history.listLastBeforeLoss(keyspace + ".*")
                                                .contains(backup))
                                        .toList())
                                .build()));
            } catch (CorruptObjectException | ObjectNotFoundException e) {
                LOGGER.warn("Skipping the keyspaces of backup {}: {}", backup.id(), e.getMessage());
            }
        }
        return new LossBaseline(
                ownership,
                new RecoveryPoints(store)
                        .findNewestPoint(state)
                        .map(point -> point.requireResult().losses())
                        .orElse(DataLosses.NONE));
    }
}
