package io.schemafence.manager.backup;

import com.google.common.collect.Sets;
import io.schemafence.manager.coverage.LossCheck;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.format.RoleCopy;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.PlacementHistory;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ReasonCode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Steps 2 to 7 of a backup or recovery point, in the order of docs/design.md: snapshot, upload, barrier, capture, check
 * and audit. It writes nothing to the catalog but damage, so any manager can repeat it from the start.
 */
final class BackupProcedure {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupProcedure.class);
    private static final int MAX_TRUNCATION_RETRY_COUNT = 10;
    private static final int MAX_RESTORE_RETRY_COUNT = 3;
    private static final int MAX_PURGE_RETRY_COUNT = 10;

    private sealed interface RoundResult {}

    private record Saved(AuditedBackup backup) implements RoundResult {}

    /** The nodes that need new snapshots have started them. All saved nodes are checked and finished again. */
    private record Repeated(String reason) implements RoundResult {}

    private final BackupContext context;
    private final EventLoop loop;
    private final NodeGroup nodes;
    private final BackupProgress progress;
    private final TransactionBarrier transactions;
    private final RoleCopier roles;
    private final RootWriter roots;
    private final SchemaWriter schemaWriter;
    private Optional<Duration> barrierStartTime = Optional.empty();
    /** Kept across rounds, so that a fault while a late node is being added cannot cost the status. */
    private Optional<AuditedBackup> finalBackup = Optional.empty();

    private boolean hasValidationFailed;
    private int truncationRetryCount;
    private int restoreRetryCount;
    private int purgeRetryCount;

    BackupProcedure(BackupContext context, NodeGroup nodes, BackupProgress progress) {
        this.context = context;
        this.nodes = nodes;
        this.progress = progress;
        loop = context.loop;
        transactions = new TransactionBarrier(context, nodes);
        roles = new RoleCopier(context, nodes);
        roots = new RootWriter(context, nodes, progress);
        schemaWriter = new SchemaWriter(context);
    }

    /** Makes the result omit the tables that Accord manages, without waiting for its sync point. */
    void skipAccord() {
        transactions.skipAccord();
    }

    /** Returns what to commit. Its root manifest is stored, and so is every object that it references. */
    AuditedBackup runBackup(List<ClusterMember> members) throws InterruptedException {
        progress.trackNodes(loop, nodes);
        List<NodeDriver> drivers = nodes.addMembers(members);
        progress.beginStep("snapshot");
        transactions.startBarrier(drivers);
        // Each node uploads from the end of its own snapshot, in parallel with all that follows.
        drivers.forEach(NodeDriver::startAttempt);
        while (true) {
            RoundResult result = runRound();
            if (result instanceof Saved saved) {
                return saved.backup();
            }
            LOGGER.atLevel(context.id.isPoint() ? Level.DEBUG : Level.INFO)
                    .log("Backup {} {}", context.id, ((Repeated) result).reason());
            progress.beginStep("snapshot");
        }
    }

    private RoundResult runRound() throws InterruptedException {
        nodes.beginRound();
        transactions.awaitNodes();
        List<NodeSnapshot> snapshots = nodes.getSnapshots();
        if (snapshots.isEmpty()) {
            return new Repeated("has lost all of its snapshots");
        }
        if (!transactions.precedesSnapshots(snapshots)) {
            return repeatSnapshots("they preceded the transaction barrier");
        }
        var transactionAnswers = transactions.getAnswers(snapshots);
        PurgeCheck purges = new PurgeCheck(nodes.streamRound(), context.dependencies.settings());
        TruncationWatch truncationWatch = TruncationWatch.start(context, nodes, purges);

        progress.beginStep("barrier");
        SchemaFence fence = awaitBarrier(snapshots);
        Optional<ProvenSchema> proven = fence.getProvenSchema();
        CapturedMetadata metadata = proven.isPresent()
                ? proven.get().metadata()
                : fence.captureWithoutProof().orElseGet(() -> CapturedMetadata.createUnknown(nodes.getMembers()));
        nodes.applyMetadata(metadata);
        // Another manager may have started a restore before the capture.
        CompletableFuture<CatalogState> catalogState = context.readCatalog();

        progress.beginStep("check");
        if (!(truncationWatch.awaitResult(metadata) instanceof TruncationWatch.Result truncations)) {
            return new Repeated(
                    "waits for the nodes that it had left out, because they may be coordinating a TRUNCATE");
        }
        if (!truncations.mixedTables().isEmpty() && truncationRetryCount++ < MAX_TRUNCATION_RETRY_COUNT) {
            return repeatSnapshots("tables " + truncations.mixedTables() + " were truncated");
        }
        if (context.mayMissEndOfRestore(metadata, snapshots) && restoreRetryCount++ < MAX_RESTORE_RETRY_COUNT) {
            return repeatSnapshots("a restore may have ended since");
        }
        Set<TableId> purgedTables = Sets.union(
                purges.findAffectedTables(truncations.lastStates()),
                purges.findMovedTables(metadata.response().getPlacementHistory()));
        if (nodes.repeatPurgedSnapshots(purgedTables)) {
            String reason =
                    "purged tombstones or rows in the bases of tables " + purgedTables + " could change a restore";
            if (purgeRetryCount++ == MAX_PURGE_RETRY_COUNT) {
                throw new BackupFailedException(ReasonCode.NO_NODE_SAVED, "No node could be saved: " + reason);
            }
            return new Repeated("repeats its snapshots, because " + reason);
        }

        progress.beginStep("schema");
        context.awaitStartRecord();
        roles.startCopies(metadata);
        Optional<FencedSnapshots.Proof> proof = requestManifests(proven, truncations);

        progress.beginStep("upload");
        CatalogState current = context.awaitResult(catalogState);
        // Only the root manifest needs the dry run, so it has overlapped the steps since the capture.
        Optional<CapturedMetadata> validated = proven.isPresent() ? fence.awaitValidation() : Optional.of(metadata);
        if (validated.isEmpty()) {
            hasValidationFailed = true;
            return new Repeated("repeats its barrier, because no node could validate the changed definitions");
        }
        if (context.addRejectedViews(validated.get())) {
            return repeatSnapshots("they lack the rows of views that a restore cannot build");
        }
        return collectManifests(new FencedSnapshots(
                snapshots,
                validated.get(),
                proof,
                fence.getLastFailure().orElse(""),
                truncations,
                transactionAnswers,
                context.findRestoreOverlap(metadata, snapshots, current).restoreIdsByTable(),
                proven.isPresent() ? context.findTablesDroppedByRestores(metadata, current) : List.of()));
    }

    private Repeated repeatSnapshots(String cause) {
        nodes.repeatSnapshots();
        return new Repeated("repeats its snapshots, because " + cause);
    }

    private SchemaFence awaitBarrier(List<NodeSnapshot> snapshots) throws InterruptedException {
        Duration startTime = barrierStartTime.orElse(loop.getTime());
        SchemaFence fence = SchemaFence.start(context, snapshots, hasValidationFailed);
        loop.runUntil(() -> fence.getProvenSchema().isPresent()
                || (loop.hasElapsed(context.waits.getBarrierTimeout(startTime), startTime)
                        && fence.getLastFailure().isPresent()
                        && nodes.haveUploadsSettled()));
        // Consecutive failed barriers share one timeout.
        barrierStartTime = fence.getProvenSchema().isPresent() ? Optional.empty() : Optional.of(startTime);
        if (fence.getProvenSchema().isEmpty() && context.id.isPoint()) {
            throw new BackupFailedException(
                    ReasonCode.BARRIER_FAILED,
                    "The schema barrier failed: " + fence.getLastFailure().orElse(""));
        }
        return fence;
    }

    /** Returns once the schema is stored, while the nodes write their manifests. */
    private Optional<FencedSnapshots.Proof> requestManifests(
            Optional<ProvenSchema> proven, TruncationWatch.Result truncations) throws InterruptedException {
        FinishAttemptRequest arguments = FinishAttemptRequest.newBuilder()
                .setSaveNodeSchema(proven.isEmpty())
                .addAllOmittedTableIds(truncations.emptiedTables().stream()
                        .map(TableId::toBytes)
                        .toList())
                .build();
        if (proven.isEmpty()) {
            nodes.requestManifests((endpoint, ids) -> context.dependencies
                    .agents()
                    .finishAttempt(
                            endpoint, ids.toBuilder().mergeFrom(arguments).build()));
            return Optional.empty();
        }
        checkSelection(proven.get().metadata());
        SchemaWrite write = schemaWriter.startWrite(proven.get());
        nodes.requestManifests((endpoint, ids) -> write.finishAttempt(
                endpoint, ids.toBuilder().mergeFrom(arguments).build()));
        return Optional.of(new FencedSnapshots.Proof(proven.get().barrier(), write.awaitReference()));
    }

    private void checkSelection(CapturedMetadata metadata) {
        try {
            // A table that one team has dropped must not stop a schedule that names other tables too.
            if (context.parameters.slot() == null && !context.id.isPoint()) {
                metadata.checkSelection(context.parameters.selection());
            } else {
                metadata.checkAnyTableMatches(context.parameters.selection());
            }
        } catch (IllegalArgumentException e) {
            throw new BackupFailedException(ReasonCode.NO_MATCHING_TABLES, String.valueOf(e.getMessage()));
        }
    }

    /** Decides, from the manifests of the round, whether the backup ends or needs further nodes. */
    private RoundResult collectManifests(FencedSnapshots fenced) throws InterruptedException {
        RootManifestAssembler assembler = new RootManifestAssembler(
                context.id,
                context.parameters.selection(),
                fenced,
                fenced.metadata().findTablesExcludedInOtherCase(context.parameters.selection()));
        boolean requireAllReplicas = context.parameters.requireAllReplicas();
        PlacementHistory placements = fenced.metadata().response().getPlacementHistory();
        while (true) {
            progress.beginStep("upload");
            List<StoredNode> stored = nodes.awaitManifests();
            stored.forEach(node -> context.addSuspectObjects(node.manifest()));
            Map<HostId, String> missingReasons = nodes.explainMissingNodes();
            Function<List<RoleCopy>, BackupOutcome> decideOutcome = roleCopies -> BackupOutcome.decideOutcome(
                    assembler.assembleManifest(stored, missingReasons, roleCopies), requireAllReplicas, fenced);
            BackupOutcome outcome = decideOutcome.apply(List.of());
            if (needsLossCheck(outcome) && nodes.repeatProvisionalSnapshots(placements)) {
                return new Repeated("repeats the snapshots of the nodes that have since checked their disks");
            }
            if (finalBackup.isEmpty() && outcome.mayGainFromMoreNodes() && nodes.recallNodes()) {
                return new Repeated("waits for the nodes that it had left out, because coverage needs them");
            }
            boolean isFinal = outcome.isFinal(requireAllReplicas) && !stored.isEmpty();
            if (isFinal) {
                Optional<AuditedBackup> audited = writeRoot(outcome, decideOutcome, stored, fenced.metadata());
                if (audited.isEmpty()) {
                    continue;
                }
                finalBackup = audited;
            }
            if (nodes.hasLateSnapshots() && !(isFinal && nodes.areSavedNodesSufficient())) {
                return new Repeated("repeats its barrier for a later snapshot");
            }
            if (finalBackup.isPresent()) {
                return new Saved(isFinal ? finalBackup.get() : roots.checkAgain(finalBackup.get()));
            }
            if (outcome.lacksCoverage(false) && nodes.repeatProvisionalSnapshots(placements)) {
                return new Repeated("repeats the snapshots of the nodes that have since checked their data gaps");
            }
            if ((stored.isEmpty() || outcome.lacksCoverage(requireAllReplicas))
                    && nodes.awaitStraggler(stored.size())) {
                continue;
            }
            if (stored.isEmpty()) {
                throw nodes.createNoNodeFailure();
            }
            Optional<AuditedBackup> audited = writeRoot(outcome, decideOutcome, stored, fenced.metadata());
            if (audited.isPresent()) {
                return new Saved(audited.get());
            }
        }
    }

    /** Returns empty if one of {@code stored} has left the round. */
    private Optional<AuditedBackup> writeRoot(
            BackupOutcome outcome,
            Function<List<RoleCopy>, BackupOutcome> decideOutcome,
            List<StoredNode> stored,
            CapturedMetadata metadata)
            throws InterruptedException {
        if (context.id.isPoint()) {
            outcome.checkUsableAsPoint(metadata, context.parameters.requireAllReplicas());
        }
        List<RoleCopy> copies = roles.awaitCopies(outcome.manifest());
        return roots.writeRoot(copies.isEmpty() ? outcome : decideOutcome.apply(copies), stored);
    }

    /** An unchecked backup is refused as {@code latest} until the next one. A point soon has a successor. */
    private boolean needsLossCheck(BackupOutcome outcome) {
        return !context.id.isPoint()
                && outcome.manifest().hasSchema()
                && LossCheck.hasUncheckedRange(outcome.manifest());
    }
}
