package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** One listing of the objects that managers write, which shows whether the listed backups still have their root manifests. */
public record StoredRoots(Set<String> keys) {
    /** Lists {@code backups/}, with one request for about 250 backups. */
    public static StoredRoots listRoots(ObjectStore store) {
        return new StoredRoots(
                store.list(ObjectKeys.BACKUPS_PREFIX).map(StoredObject::key).collect(Collectors.toSet()));
    }

    /** Returns the undamaged backups of {@code state} that lack their root manifest or its copy. */
    public Set<BackupId> findBackupsWithoutBothCopies(CatalogState state) {
        return findBackups(state, key -> !keys.contains(key) || !keys.contains(MetadataCopies.getCopyKey(key)));
    }

    /** Returns the undamaged backups of {@code state} that have neither their root manifest nor its copy. */
    public Set<BackupId> findBackupsWithoutRoot(CatalogState state) {
        return findBackups(state, key -> !keys.contains(key) && !keys.contains(MetadataCopies.getCopyKey(key)));
    }

    /** Returns {@code state} with the root manifests of {@code ids} marked as damaged, at the same position. */
    static CatalogState markDamaged(CatalogState state, Set<BackupId> ids) {
        Transition next = Transition.createPreview(state);
        next.backups.replaceAll((id, backup) -> ids.contains(id) && backup.isCommitted()
                ? backup.withDamage(Damage.ofAllTables(getRootKey(backup)))
                : backup);
        return next.toState();
    }

    private static Set<BackupId> findBackups(CatalogState state, Predicate<String> rootKeyFilter) {
        return state.listBackups().stream()
                .filter(backup -> backup.isCommitted() && rootKeyFilter.test(getRootKey(backup)))
                .filter(backup -> backup.damage() == null || backup.hasRestorableTables())
                .map(BackupEntry::id)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static String getRootKey(BackupEntry backup) {
        return backup.requireResult().rootManifest().getKey();
    }
}
