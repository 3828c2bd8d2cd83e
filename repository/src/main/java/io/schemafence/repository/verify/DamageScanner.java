package io.schemafence.repository.verify;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.Damage;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreTasks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads suspect objects again, and finds which tables of which backups need a part of them that is missing or corrupt. It
 * reads only the manifests of the nodes that wrote such an object, and writes nothing.
 */
public final class DamageScanner {
    /** The points of one batch share the reads of their segments. */
    private static final int POINT_BATCH_SIZE = 32;

    /** What a scan keeps of one backup. {@code schema} has no layers if none is proven. */
    private record ScannedBackup(
            BackupDamage damage, SchemaReference schema, Map<HostId, BlobReference> nodeManifests) {}

    private final ObjectStore store;
    private final SchemaStore schemas;
    private final SuspectObjects suspects;
    private final Set<HostId> hostIds;
    private final Map<BlobReference, ScannedBackup> backupsByRoot = new HashMap<>();
    private final Map<TableId, String> tableNames = new HashMap<>();

    DamageScanner(ObjectStore store, ReferencedObjects suspectObjects) {
        this.store = store;
        schemas = new SchemaStore(store);
        suspects = new SuspectObjects(suspectObjects);
        hostIds = suspects.getHostIds();
    }

    /** Returns the exact, present effect of the recorded damage on a backup. An undamaged backup costs no request. */
    public static BackupDamage readDamage(ObjectStore store, CatalogState state, BackupEntry backup) {
        if (backup.damage() == null) {
            return new BackupDamage();
        }
        DamageScanner scanner = new DamageScanner(
                store, ReferencedObjects.ofKeys(state.reuse().damagedKeys().keySet()));
        return scanner.scanBackup(backup.requireResult().rootManifest()).damage();
    }

    /** Returns a recovery point with the present effect of the recorded damage, which no catalog record states for it. */
    public static BackupEntry addRecordedDamage(ObjectStore store, CatalogState state, BackupEntry point) {
        Set<String> keys = state.reuse().damagedKeys().keySet();
        return keys.isEmpty()
                ? point
                : point.withDamage(new DamageScanner(store, ReferencedObjects.ofKeys(keys))
                        .findDamage(point.requireResult().rootManifest())
                        .orElse(null));
    }

    /** Returns the newest recovery point in which the recorded damage affects none of {@code tables}. */
    public static Optional<BackupEntry> findNewestUndamagedPoint(
            ObjectStore store, CatalogState state, TableSet tables) {
        DamageScanner scanner = new DamageScanner(
                store, ReferencedObjects.ofKeys(state.reuse().damagedKeys().keySet()));
        for (List<BackupEntry> points :
                Iterables.partition(new RecoveryPoints(store).readNewestFirst(state), POINT_BATCH_SIZE)) {
            Map<BackupId, Damage> damageById = scanner.findDamage(points);
            for (BackupEntry point : points) {
                Damage damage = damageById.get(point.id());
                if (damage == null || !damage.mayAffect(tables)) {
                    return Optional.of(point.withDamage(damage));
                }
            }
        }
        return Optional.empty();
    }

    /** Returns the recovery points that the recorded damage affects. Without any, this costs no request. */
    public static Set<BackupId> findDamagedPoints(ObjectStore store, CatalogState state) {
        Set<String> keys = state.reuse().damagedKeys().keySet();
        if (keys.isEmpty()) {
            return Set.of();
        }
        RecoveryPoints stored = new RecoveryPoints(store);
        List<BackupEntry> points = StoreTasks.mapConcurrently(
                        store.getRequestExecutor(), stored.listPoints(state), id -> stored.findReadablePoint(state, id))
                .stream()
                .flatMap(Optional::stream)
                .toList();
        return new DamageScanner(store, ReferencedObjects.ofKeys(keys))
                .findDamage(points)
                .keySet();
    }

    /** Returns the damage of each of the committed {@code backups} that has any. A backup is scanned only once. */
    Map<BackupId, Damage> findDamage(List<BackupEntry> backups) {
        scanBackups(backups.stream()
                .map(backup -> backup.requireResult().rootManifest())
                .toList());
        Map<BackupId, Damage> damageById = new HashMap<>();
        for (BackupEntry backup : backups) {
            findDamage(backup.requireResult().rootManifest()).ifPresent(damage -> damageById.put(backup.id(), damage));
        }
        return damageById;
    }

    BackupDamage readDamage(BlobReference root) {
        return scanBackup(root).damage();
    }

    Optional<Damage> findDamage(BlobReference root) {
        ScannedBackup backup = scanBackup(root);
        return backup.damage().summarizeDamage(tableIds -> resolveNames(tableIds, backup.schema()));
    }

    List<String> listDamagedKeys() {
        return suspects.listDamagedKeys();
    }

    private ScannedBackup scanBackup(BlobReference root) {
        scanBackups(List.of(root));
        return requireNonNull(backupsByRoot.get(root));
    }

    private void scanBackups(List<BlobReference> roots) {
        List<BlobReference> newRoots =
                roots.stream().filter(root -> !backupsByRoot.containsKey(root)).toList();
        if (newRoots.isEmpty()) {
            return;
        }
        Map<BlobReference, ScannedBackup> backups = new ConcurrentHashMap<>();
        StoreTasks.runConcurrently(store.getRequestExecutor(), newRoots, root -> backups.put(root, scanRoot(root)));
        StoreTasks.runConcurrently(store.getRequestExecutor(), hostIds, hostId -> {
            NodeDamageScanner scanner = new NodeDamageScanner(store, hostId, suspects);
            for (ScannedBackup backup : backups.values()) {
                Optional.ofNullable(backup.nodeManifests().get(hostId))
                        .ifPresent(manifest -> scanner.scanManifest(manifest, backup.damage()));
            }
        });
        backupsByRoot.putAll(backups);
    }

    private ScannedBackup scanRoot(BlobReference reference) {
        BackupDamage damage = new BackupDamage();
        RootManifest root = suspects.readOrReport(() -> RootManifests.read(store, reference), damage::addMetadata)
                .orElse(RootManifest.getDefaultInstance());
        root.getSchema().getLayersList().stream()
                .flatMap(layer -> Stream.of(layer.getDefinitions(), layer.getCql()))
                .filter(blob -> suspects.isSuspect(blob.getKey()))
                .forEach(blob -> suspects.runCheck(() -> Blobs.read(store, blob), damage::addMetadata));
        RootManifests.listRoleBlobs(root).stream()
                .filter(blob -> suspects.isSuspect(blob.getKey()))
                .forEach(blob -> suspects.runCheck(() -> Blobs.read(store, blob), damage::addRoleCopy));
        Map<HostId, BlobReference> nodeManifests = new HashMap<>();
        root.getNodesList()
                .forEach(node ->
                        nodeManifests.put(HostId.fromBytes(node.getNode().getHostId()), node.getManifest()));
        nodeManifests.forEach((hostId, manifest) -> {
            if (NodeManifests.isEmbedded(manifest) && suspects.isSuspect(manifest.getKey())) {
                suspects.runCheck(() -> Blobs.read(store, manifest), key -> damage.addNode(key, hostId));
            }
        });
        nodeManifests.keySet().retainAll(hostIds);
        return new ScannedBackup(damage, root.getSchema(), nodeManifests);
    }

    /** A table ID never changes its name, so one schema serves many backups. A table that was dropped during the backup may have none. */
    private Set<String> resolveNames(Set<TableId> tableIds, SchemaReference reference) {
        if (!tableNames.keySet().containsAll(tableIds)) {
            Optional<ClusterSchema> schema = reference.getLayersCount() == 0
                    ? Optional.empty()
                    : suspects.readOrReport(() -> schemas.read(reference), key -> {});
            if (schema.isEmpty()) {
                return Set.of(TableSet.ALL_TABLES);
            }
            schema.get()
                    .getTablesList()
                    .forEach(table -> tableNames.put(
                            TableId.fromBytes(table.getId()), table.getKeyspace() + "." + table.getName()));
        }
        return tableIds.stream().map(tableNames::get).filter(Objects::nonNull).collect(Collectors.toSet());
    }
}
