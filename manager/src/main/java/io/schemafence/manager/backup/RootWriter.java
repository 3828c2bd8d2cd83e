package io.schemafence.manager.backup;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.schemafence.manager.coverage.LossRecorder;
import io.schemafence.protocol.agent.AuditResponse;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.UnusableObjects;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.verify.DamageRecorder;
import io.schemafence.repository.verify.LostObjects;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Stores a root manifest, and then checks in one round of requests that the repository has not lost what it references.
 * A later rollback that takes one of those objects also takes the root manifest, whose loss is noticed by itself. Runs
 * on the event loop.
 */
final class RootWriter {
    private final BackupContext context;
    private final NodeGroup nodes;
    private final BackupProgress progress;
    /** A node's audit holds for as long as the root manifest that preceded it exists. */
    private final List<String> rootKeys = new ArrayList<>();

    RootWriter(BackupContext context, NodeGroup nodes, BackupProgress progress) {
        this.context = context;
        this.nodes = nodes;
        this.progress = progress;
    }

    /**
     * Returns empty if one of {@code stored}, the nodes of {@code outcome}, has left the round.
     *
     * @throws BackupFailedException if a manifest, schema layer or role copy is lost
     * @throws StoreException if another needed object is lost, so that the backup must be resumed without it
     */
    Optional<AuditedBackup> writeRoot(BackupOutcome outcome, List<StoredNode> stored) throws InterruptedException {
        progress.beginStep("root");
        List<NodeAudit> audits = nodes.listAudits(stored);
        if (audits.size() < stored.size()) {
            return Optional.empty();
        }
        RootManifest timed = addStepTimes(outcome.manifest());
        context.awaitDurableStart();
        // This precedes the commit, because later backups reuse this one and so cannot notice the same objects.
        context.dependencies.suspects().recordSuspects(context.managerId, context.getSuspectObjects());
        CompletableFuture<LossRecorder.Report> lossReport = context.checkLosses(outcome.manifest());
        Map<ByteString, ByteString> embedded = stored.stream()
                .filter(StoredNode::needsEmbedding)
                .collect(Collectors.toMap(node -> node.manifest().getHostId(), StoredNode::content));
        RootManifests.StoredRoot root = context.awaitResult(CompletableFuture.supplyAsync(
                () -> context.dependencies.rootManifests().writeManifest(context.writerId, timed, embedded),
                context.dependencies.storeExecutor()));
        String rootKey = root.reference().getKey();
        rootKeys.add(rootKey);

        progress.beginStep("audit");
        Map<ByteString, SavedNode> savedByHostId = Maps.uniqueIndex(
                root.manifest().getNodesList(), node -> node.getNode().getHostId());
        for (NodeAudit audit : audits) {
            SavedNode saved = Objects.requireNonNull(
                    savedByHostId.get(audit.getNode().manifest().getHostId()));
            audit.startAudit(rootKey, saved.getManifest());
        }
        CompletableFuture<AuditedBackup> checked =
                checkMetadata(outcome.withManifest(root.manifest()), root.reference(), lossReport);
        nodes.awaitAudits();
        AuditedBackup backup = context.awaitResult(checked);
        checkResults(audits, nodes.listAudits(stored));
        if (!audits.stream()
                .allMatch(audit -> audit.getResult()
                        .filter(result -> !result.getLacksRoot())
                        .isPresent())) {
            return Optional.empty();
        }
        audits.forEach(audit -> progress.recordAudit(
                audit.getNode().getHostId(),
                context.toRequestMillis(audit.findEndTime().orElseThrow())));
        return Optional.of(backup);
    }

    /** Repeats the manager's checks of a result of an earlier round. */
    AuditedBackup checkAgain(AuditedBackup backup) throws InterruptedException {
        return context.awaitResult(checkMetadata(
                backup.outcome(), backup.rootManifest(), CompletableFuture.completedFuture(backup.lossReport())));
    }

    private CompletableFuture<AuditedBackup> checkMetadata(
            BackupOutcome outcome, BlobReference root, CompletableFuture<LossRecorder.Report> lossReport) {
        Catalog catalog = context.dependencies.catalog();
        CatalogState cached = catalog.getCachedState();
        CompletableFuture<AuditedBackup> withState = context.id.isPoint()
                ? context.readCatalog()
                        .thenCombine(
                                lossReport, (state, report) -> new AuditedBackup(outcome, root, state, false, report))
                : CompletableFuture.supplyAsync(
                                () -> catalog.confirmPredecessor(cached), context.dependencies.storeExecutor())
                        .thenCombine(
                                lossReport,
                                (isConfirmed, report) -> new AuditedBackup(outcome, root, cached, isConfirmed, report));
        List<String> keys = Stream.concat(
                        rootKeys.stream(), RootManifests.getReferencedKeys(outcome.manifest()).stream())
                .toList();
        return context.findLostKeys(keys).thenCombine(withState, (lostKeys, backup) -> {
            requireNoneLost(lostKeys);
            return backup;
        });
    }

    /** {@code current} are those of {@code audits} whose nodes are still in the round. */
    private void checkResults(List<NodeAudit> audits, List<NodeAudit> current) throws InterruptedException {
        Predicate<NodeAudit> lacksRoot =
                audit -> audit.getResult().filter(AuditResponse::getLacksRoot).isPresent();
        if (audits.stream().anyMatch(lacksRoot)) {
            requireNoneLost(context.awaitResult(context.findLostKeys(List.copyOf(rootKeys))));
        }
        for (NodeAudit audit : current) {
            if (lacksRoot.test(audit)) {
                nodes.getDriver(audit.getNode().getHostId())
                        .abandonAttempt(
                                AgentException.Kind.REFUSED,
                                "the manager's root manifest is not in the agent's repository;"
                                        + " both must be configured with the same repository");
            }
        }
        for (NodeAudit audit : audits) {
            if (audit.getResult().isPresent() && !lacksRoot.test(audit)) {
                checkLostObjects(audit.getResult().get().getLostObjects());
            }
        }
    }

    /** The record of a loss marks what else needs the object, and makes the node renew the affected bases. */
    private void checkLostObjects(UnusableObjects reported) {
        requireNoneLost(LostObjects.findLostKeys(context.dependencies.store(), reported.getManifestKeysList()));
        ReferencedObjects needed = new ReferencedObjects();
        needed.addSeries(reported.getSeriesList());
        List<String> lostKeys = new DamageRecorder(context.dependencies.store(), context.dependencies.catalog())
                .recordLostObjects(context.writerId.value(), needed, reported.getNeededLengthsMap());
        if (!lostKeys.isEmpty()) {
            throw new StoreException(
                    StoreErrorKind.TRANSIENT,
                    "The repository has lost " + lostKeys.size() + " objects that " + context.id
                            + " needs, the first being " + lostKeys.get(0));
        }
    }

    private static void requireNoneLost(List<String> lostKeys) {
        if (!lostKeys.isEmpty()) {
            throw new BackupFailedException(
                    ReasonCode.REPOSITORY_ERROR,
                    "The repository has lost object " + lostKeys.get(0)
                            + ": it was rolled back, or the object was deleted");
        }
    }

    private RootManifest addStepTimes(RootManifest manifest) {
        RootManifest.Builder timed = manifest.toBuilder();
        for (SavedNode.Builder node : timed.getNodesBuilderList()) {
            NodeDriver driver = nodes.getDriver(HostId.fromBytes(node.getNode().getHostId()));
            Function<NodeStep, Long> getMillis =
                    step -> context.toRequestMillis(driver.findEndTime(step).orElseThrow());
            node.getStepTimesBuilder()
                    .setSnapshotMillis(getMillis.apply(NodeStep.SNAPSHOT))
                    .setUploadMillis(Math.max(getMillis.apply(NodeStep.SNAPSHOT), getMillis.apply(NodeStep.UPLOAD)))
                    .setManifestMillis(getMillis.apply(NodeStep.MANIFEST));
        }
        return timed.build();
    }
}
