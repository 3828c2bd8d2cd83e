package io.schemafence.repository.verify;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.SchemaLayerReference;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.backup.RootManifests;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogEvent;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.Damage;
import io.schemafence.repository.catalog.DamageEvents;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.store.ObjectStore;
import io.schemafence.repository.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** Verifies committed backups from the repository alone, and keeps their {@code damaged} status current. */
public final class BackupVerifier {
    private static final int CONCURRENT_NODES = 8;
    private static final int CONCURRENT_READS = 16;

    private final ObjectStore store;
    private final Catalog catalog;

    public BackupVerifier(ObjectStore store, Catalog catalog) {
        this.store = store;
        this.catalog = catalog;
    }

    /**
     * Verifies {@code backup}. Damage is recorded in the catalog under the name {@code actor}, and recorded damage is
     * cleared if a run that reads everything finds none.
     *
     * @throws StoreException if the store fails, which says nothing about the backup
     * @throws CatalogRefusalException if the backup is not committed, or expired while it was verified
     */
    public VerifyReport verifyBackup(String actor, BackupEntry backup, VerifyOptions options) {
        Findings findings = new Findings();
        BlobReference rootReference = backup.requireResult().rootManifest();
        Optional<RootManifest> root = findings.readOrRecord(null, () -> RootManifests.read(store, rootReference));
        List<SavedNode> nodes =
                root.map(manifest -> selectNodes(manifest, options)).orElse(List.of());
        findings.objectCount.add(1L + nodes.size());
        root.ifPresent(manifest -> verifySchema(manifest.getSchema(), findings));
        verifyNodes(nodes, options, findings);

        List<DamagedObject> problems = findings.listDamagedObjects();
        String catalogError = null;
        try {
            createEvent(backup, problems, options).ifPresent(event -> catalog.append(actor, event));
        } catch (StoreException e) {
            catalogError = e.getMessage();
        }
        return new VerifyReport(
                backup.id(),
                problems.isEmpty(),
                nodes.size(),
                findings.fileCount.sum(),
                findings.objectCount.sum(),
                findings.readBytes.sum(),
                problems,
                catalogError);
    }

    private static List<SavedNode> selectNodes(RootManifest root, VerifyOptions options) {
        if (options.node().isEmpty()) {
            return root.getNodesList();
        }
        HostId hostId = options.node().get();
        List<SavedNode> nodes = root.getNodesList().stream()
                .filter(node -> node.getNode().getHostId().equals(hostId.toBytes()))
                .toList();
        checkArgument(!nodes.isEmpty(), "Backup %s holds no data of the node %s", root.getBackupId(), hostId);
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
        ExecutorService nodeExecutor = Executors.newFixedThreadPool(CONCURRENT_NODES);
        ExecutorService readExecutor = Executors.newFixedThreadPool(CONCURRENT_READS);
        try {
            List<CompletableFuture<Void>> results = new ArrayList<>();
            for (SavedNode node : nodes) {
                HostId hostId = HostId.fromBytes(node.getNode().getHostId());
                results.add(CompletableFuture.runAsync(
                        () -> findings.readOrRecord(hostId, () -> NodeManifests.read(store, node.getManifest()))
                                .ifPresent(manifest -> new NodeVerifier(store, hostId, findings, readExecutor)
                                        .verifyManifest(manifest, options)),
                        nodeExecutor));
            }
            results.forEach(CompletableFuture::join);
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw e;
        } finally {
            nodeExecutor.shutdownNow();
            readExecutor.shutdownNow();
        }
    }

    private static Optional<CatalogEvent> createEvent(
            BackupEntry backup, List<DamagedObject> problems, VerifyOptions options) {
        Damage recorded = backup.damage();
        if (problems.isEmpty()) {
            return recorded != null && options.readsEverything()
                    ? Optional.of(new DamageEvents.DamageCleared(backup.id()))
                    : Optional.empty();
        }
        Damage found = new Damage(
                Lists.transform(problems, DamagedObject::key),
                problems.stream()
                        .flatMap(problem -> problem.tableIds().stream())
                        .toList());
        return recorded != null && recorded.merge(found).equals(recorded)
                ? Optional.empty()
                : Optional.of(new DamageEvents.DamageFound(backup.id(), found));
    }
}
