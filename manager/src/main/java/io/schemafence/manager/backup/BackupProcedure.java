package io.schemafence.manager.backup;

import io.schemafence.manager.continuous.LogPolicies;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.protocol.format.RoleCopy;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.LogPolicy;
import io.schemafence.repository.catalog.ReasonCode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Steps 2 to 6 of a backup, in the order of docs/design.md: snapshot, upload, barrier, capture and check. It writes
 * nothing to the catalog, so any manager can repeat it from the start.
 */
final class BackupProcedure {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupProcedure.class);
    private static final int MAX_TRUNCATION_RETRY_COUNT = 10;
    private static final int MAX_RESTORE_RETRY_COUNT = 3;
    private static final int MAX_PURGE_RETRY_COUNT = 10;

    private final BackupContext context;
    private final EventLoop loop;
    private final NodeGroup nodes;
    private final BackupProgress progress;
    private final TransactionBarrier transactions;
    private final SchemaWriter schemaWriter;
    private Optional<Duration> barrierStartTime = Optional.empty();
    /** Kept across rounds, so that a fault while a late node is being added cannot cost the status. */
    private Optional<BackupOutcome> finalOutcome = Optional.empty();

    /** Whether the nodes that were saved so far have not sufficed for a final outcome. */
    private boolean needsMoreNodes;

    BackupProcedure(BackupContext context, NodeGroup nodes, BackupProgress progress) {
        this.context = context;
        this.nodes = nodes;
        this.progress = progress;
        loop = context.loop;
        transactions = new TransactionBarrier(context);
        schemaWriter = new SchemaWriter(context);
    }

    /** Returns what to commit. Every object that its manifest references is stored. */
    BackupOutcome runBackup(List<ClusterMember> members) throws InterruptedException {
        transactions.startBarrier(members);
        // Each node uploads from the end of its own snapshot, in parallel with all that follows.
        nodes.addMembers(members);
        int truncationRetryCount = 0;
        int restoreRetryCount = 0;
        int purgeRetryCount = 0;
        while (true) {
            progress.beginStep("snapshot");
            List<NodeSnapshot> snapshots = transactions.awaitNodes(nodes.awaitSnapshots(), this::isSkipped);
            if (!transactions.precedesSnapshots(snapshots)) {
                LOGGER.info(
                        "Backup {} repeats its snapshots, because they preceded the transaction barrier", context.id);
                nodes.repeatSnapshots();
                continue;
            }
            var transactionAnswers = transactions.getAnswers(snapshots);
            TruncationWatch truncationWatch = TruncationWatch.start(context, nodes, snapshots);

            progress.beginStep("barrier");
            SchemaFence fence = awaitBarrier(snapshots);
            Optional<ProvenSchema> proven = fence.getProvenSchema();
            if (proven.isEmpty() && context.id.isPoint()) {
                throw new BackupFailedException(
                        ReasonCode.BARRIER_FAILED,
                        "The schema barrier failed: " + fence.getLastFailure().orElse(""));
            }
            CapturedMetadata metadata = proven.isPresent()
                    ? proven.get().metadata()
                    : fence.captureWithoutProof().orElseGet(() -> CapturedMetadata.createUnknown(nodes.getMembers()));
            nodes.addMembers(metadata.response().getMembersList());

            progress.beginStep("check");
            TruncationWatch.Result truncations = truncationWatch.awaitResult(metadata);
            if (!truncations.mixedTables().isEmpty() && truncationRetryCount++ < MAX_TRUNCATION_RETRY_COUNT) {
                LOGGER.info(
                        "Backup {} repeats its snapshots, because tables {} were truncated",
                        context.id,
                        truncations.mixedTables());
                nodes.repeatSnapshots();
                continue;
            }

            RestoreOverlap restores = context.findRestoreOverlap(metadata, snapshots);
            if (restores.needsNewSnapshots() && restoreRetryCount++ < MAX_RESTORE_RETRY_COUNT) {
                LOGGER.info("Backup {} repeats its snapshots, because a restore may have ended since", context.id);
                nodes.repeatSnapshots();
                continue;
            }

            Set<TableId> purgedTables = nodes.invalidatePurgedBases(snapshots);
            if (!purgedTables.isEmpty()) {
                String reason = "purged tombstones in the bases of tables " + purgedTables + " could hide writes";
                if (purgeRetryCount++ == MAX_PURGE_RETRY_COUNT) {
                    throw new BackupFailedException(ReasonCode.NO_NODE_SAVED, "No node could be saved: " + reason);
                }
                LOGGER.info("Backup {} repeats its snapshots, because {}", context.id, reason);
                nodes.repeatSnapshots();
                continue;
            }

            progress.beginStep("schema");
            Optional<FencedSnapshots.Proof> proof =
                    proven.isPresent() ? Optional.of(storeSchema(proven.get())) : Optional.empty();

            progress.beginStep("upload");
            Optional<BackupOutcome> outcome = collectManifests(new FencedSnapshots(
                    snapshots,
                    metadata,
                    proof,
                    fence.getLastFailure().orElse(""),
                    truncations,
                    transactionAnswers,
                    restores.restoreIdsByTable(),
                    proven.isPresent() ? context.findTablesDroppedByRestores(metadata) : List.of()));
            if (outcome.isPresent()) {
                return outcome.get();
            }
        }
    }

    private boolean isSkipped(NodeSnapshot snapshot) {
        return !needsMoreNodes && nodes.isSkipped(snapshot);
    }

    private SchemaFence awaitBarrier(List<NodeSnapshot> snapshots) throws InterruptedException {
        Duration startTime = barrierStartTime.orElse(loop.getTime());
        SchemaFence fence = SchemaFence.start(context, snapshots);
        loop.runUntil(() -> fence.getProvenSchema().isPresent()
                || (loop.hasElapsed(context.waits.getBarrierTimeout(startTime), startTime)
                        && fence.getLastFailure().isPresent()
                        && nodes.haveUploadsSettled()));
        // Consecutive failed barriers share one timeout.
        barrierStartTime = fence.getProvenSchema().isPresent() ? Optional.empty() : Optional.of(startTime);
        return fence;
    }

    private FencedSnapshots.Proof storeSchema(ProvenSchema proven) throws InterruptedException {
        try {
            // A table that one team has dropped must not stop a schedule that names other tables too.
            if (context.parameters.slot() == null && !context.id.isPoint()) {
                proven.metadata().checkSelection(context.parameters.selection());
            } else {
                proven.metadata().checkAnyTableMatches(context.parameters.selection());
            }
        } catch (IllegalArgumentException e) {
            throw new BackupFailedException(ReasonCode.NO_MATCHING_TABLES, String.valueOf(e.getMessage()));
        }
        return new FencedSnapshots.Proof(
                proven.barrier(), schemaWriter.startWrite(proven).awaitReference());
    }

    /** Returns empty if a node has taken a snapshot after the barrier began, which needs a new barrier. */
    private Optional<BackupOutcome> collectManifests(FencedSnapshots fenced) throws InterruptedException {
        RootManifestAssembler assembler = new RootManifestAssembler(
                context.id,
                fenced.metadata().excludeUnscheduledTables(context.parameters.selection(), listSavedSelections()),
                fenced,
                fenced.metadata().findTablesExcludedInOtherCase(context.parameters.selection()));
        boolean requireAllReplicas = context.parameters.requireAllReplicas();
        boolean saveNodeSchemas = fenced.proof().isEmpty();
        while (true) {
            List<StoredNode> stored =
                    nodes.awaitManifests(fenced.snapshots(), fenced.createFinishArguments(saveNodeSchemas));

            stored.forEach(node -> context.addSuspectObjects(node.manifest()));
            Map<HostId, String> missingReasons = nodes.explainMissingNodes();
            Function<List<RoleCopy>, BackupOutcome> decideOutcome = roleCopies -> BackupOutcome.decideOutcome(
                    assembler.assembleManifest(stored, missingReasons, roleCopies), requireAllReplicas, fenced);
            BackupOutcome outcome = decideOutcome.apply(List.of());
            if (needsLossCheck(outcome)
                    && nodes.repeatProvisionalSnapshots(
                            fenced.metadata().response().getPlacementHistory())) {
                needsMoreNodes = true;
                return Optional.empty();
            }
            if (outcome.isFinal(requireAllReplicas) && !stored.isEmpty()) {
                finalOutcome = Optional.of(completeRoles(outcome, decideOutcome));
            }
            needsMoreNodes = finalOutcome.isEmpty();
            if (!nodes.listSnapshotsOutside(fenced.snapshots()).stream().allMatch(this::isSkipped)) {
                return Optional.empty();
            }
            if (finalOutcome.isPresent()) {
                return finalOutcome;
            }
            if (outcome.lacksCoverage(false)
                    && nodes.repeatProvisionalSnapshots(
                            fenced.metadata().response().getPlacementHistory())) {
                return Optional.empty();
            }
            if ((stored.isEmpty() || outcome.lacksCoverage(requireAllReplicas))
                    && nodes.awaitStraggler(stored.size())) {
                continue;
            }
            if (stored.isEmpty()) {
                throw nodes.createNoNodeFailure();
            }
            return Optional.of(completeRoles(outcome, decideOutcome));
        }
    }

    /** An unchecked backup is refused as {@code latest} until the next one. A point soon has a successor. */
    private boolean needsLossCheck(BackupOutcome outcome) {
        return !context.id.isPoint()
                && outcome.manifest().hasSchema()
                && context.dependencies
                        .createLossCheck(context.dependencies.catalog().getCachedState())
                        .findLosses(outcome.manifest())
                        .unchecked();
    }

    /** Returns the selections whose tables are saved. That of a recovery point's series can exceed their union, which globs cannot express. */
    private List<TableSelection> listSavedSelections() {
        return LogPolicies.findPointPolicy(
                        context.dependencies.catalog().getCachedState().managerPolicies())
                .filter(policy -> context.id.isPoint())
                .map(LogPolicy::getLoggedSelections)
                .orElse(List.of(context.parameters.selection()));
    }

    private BackupOutcome completeRoles(BackupOutcome outcome, Function<List<RoleCopy>, BackupOutcome> decideOutcome)
            throws InterruptedException {
        List<RoleCopy> copies = RoleCopier.copyMissingRoles(context, outcome.manifest());
        return copies.isEmpty() ? outcome : decideOutcome.apply(copies);
    }
}
