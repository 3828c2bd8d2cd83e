package io.schemafence.repository.verify;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;

import com.google.common.collect.Lists;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.SchemaLayerReference;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** Verifies committed backups from the repository alone, and keeps their {@code damaged} status current. */
public final class BackupVerifier {

    private static final int CONCURRENT_READS = 16;

    private final ObjectStore store;
    private final Catalog catalog;

    public BackupVerifier(ObjectStore store, Catalog catalog) {
        this.store = store;
        this.catalog = catalog;
    }

    /**
     * Verifies {@code backup}. Damage is recorded for every backup that it affects, under the name {@code actor}. If a run
     * that reads everything finds none, the damage of this and every other recovered backup is cleared.
     *
     * @throws StoreException if the store fails, which says nothing about the backup
     * @throws CatalogRefusalException if the backup is not committed, or expired while it was verified
     */
    public VerifyReport verifyBackup(String actor, BackupEntry backup, VerifyOptions options) {
        VerifyReport report = inspectBackup(backup, options);
        DamageRecorder recorder = new DamageRecorder(store, catalog);
        try {
            if (!report.intact()) {
                catalog.read().checkRetained(backup.id());
                recorder.recordDamage(
                        actor,
                        ReferencedObjects.ofKeys(Lists.transform(report.problems(), DamagedObject::key)),
                        List.of(backup));
            } else if (backup.damage() != null && options.readsEverything()) {
                VerifyOptions presenceCheck = new VerifyOptions(false, 100, Optional.empty());
                recorder.clearRecoveredBackups(
                        actor,
                        other -> other.id().equals(backup.id())
                                || inspectBackup(other, presenceCheck).intact());
            }
            return report;
        } catch (StoreException e) {
            return report.withCatalogError(String.valueOf(e.getMessage()));
        }
    }

    /** Verifies {@code backup} like {@link #verifyBackup}, but writes nothing. */
    public VerifyReport checkBackup(BackupEntry backup, VerifyOptions options) {
        VerifyReport report = inspectBackup(backup, options);
        if (!report.intact()) {
            catalog.read().checkRetained(backup.id());
        }
        return report;
    }

    private VerifyReport inspectBackup(BackupEntry backup, VerifyOptions options) {
        Findings findings = new Findings();
        BlobReference rootReference = backup.requireResult().rootManifest();
        Optional<RootManifest> root = findings.readOrRecord(null, () -> RootManifests.read(store, rootReference));
        List<SavedNode> nodes =
                root.map(manifest -> selectNodes(manifest, options)).orElse(List.of());
        findings.objectCount.add(1L + nodes.size());
        root.ifPresent(manifest -> verifySchema(manifest.getSchema(), findings));
        for (BlobReference blob : root.map(RootManifests::listRoleBlobs).orElse(List.of())) {
            findings.runCheck(null, () -> Blobs.read(store, blob));
        }
        verifyNodes(nodes, options, findings);

        List<DamagedObject> problems = findings.listDamagedObjects();
        return new VerifyReport(
                backup.id(),
                problems.isEmpty(),
                nodes.size(),
                findings.fileCount.sum(),
                findings.objectCount.sum(),
                findings.readBytes.sum(),
                problems,
                null);
    }

    private static List<SavedNode> selectNodes(RootManifest root, VerifyOptions options) {
        if (options.node().isEmpty()) {
            return root.getNodesList();
        }
        HostId hostId = options.node().get();
        List<SavedNode> nodes = root.getNodesList().stream()
                .filter(node -> node.getNode().getHostId().equals(hostId.toBytes()))
                .toList();
        checkInput(!nodes.isEmpty(), "Backup %s holds no data of the node %s", root.getBackupId(), hostId);
        return nodes;
    }

    private void verifySchema(SchemaReference schema, Findings findings) {
        for (SchemaLayerReference layer : schema.getLayersList()) {
            findings.objectCount.increment();
            Stream.of(layer.getDefinitions(), layer.getCql())
                    .forEach(blob -> findings.runCheck(null, () -> Blobs.read(store, blob)));
        }
    }

    private void verifyNodes(List<SavedNode> nodes, VerifyOptions options, Findings findings) {

        ExecutorService readExecutor = Executors.newFixedThreadPool(CONCURRENT_READS);
        try {
            NodeTasks.runForEach(nodes, node -> {
                HostId hostId = HostId.fromBytes(node.getNode().getHostId());
                findings.readOrRecord(hostId, () -> NodeManifests.read(store, node.getManifest()))
                        .ifPresent(manifest -> new NodeVerifier(store, hostId, findings, readExecutor)
                                .verifyManifest(node.getManifest().getKey(), manifest, options));
            });
        } finally {
            readExecutor.shutdownNow();
        }
    }
}
