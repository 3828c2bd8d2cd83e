package io.schemafence.manager.backup;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.MissingNode;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.backup.BackupViews;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupResult;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.DataLosses;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.UnrestorableTables;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.manifest.RootManifests;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A root manifest and the status that follows from it.
 *
 * @param reason null exactly when the status is restorable
 */
record BackupOutcome(
        RootManifest manifest,
        BackupStatus status,
        @Nullable Reason reason,
        UnrestorableTables unrestorableTables) {
    /** Decides the status: restorable only if every selected table is. */
    static BackupOutcome decideOutcome(RootManifest manifest, boolean requireAllReplicas, FencedSnapshots fenced) {
        if (!manifest.hasSchema()) {
            Reason reason = new Reason(
                    ReasonCode.BARRIER_FAILED,
                    "The schema barrier failed, so the data was saved without a proven schema: "
                            + fenced.barrierFailure());
            return new BackupOutcome(
                    manifest, BackupStatus.DATA_ONLY, reason, UnrestorableTables.ofAllTables(reason.code()));
        }
        TableReasons reasons = new TableReasons(manifest, fenced.metadata(), requireAllReplicas);
        Optional<Reason> reason = reasons.findReason();
        return new BackupOutcome(
                manifest,
                reason.isPresent() ? BackupStatus.INCOMPLETE : BackupStatus.RESTORABLE,
                reason.orElse(null),
                reasons.getUnrestorableTables());
    }

    /** Returns whether the backup needs the data of further nodes. */
    boolean lacksCoverage(boolean requireAllReplicas) {
        return manifest.getCoverage().compareTo(TableReasons.getRequiredLevel(requireAllReplicas)) < 0;
    }

    /** Returns whether no further node or round of snapshots can make another table restorable. */
    boolean isFinal(boolean requireAllReplicas) {
        return !lacksCoverage(requireAllReplicas) && !unrestorableTables.hasTransientReason();
    }

    /** Returns whether a table lacks replicas that the unsaved nodes may have. They would share a problem of all saved ones. */
    boolean mayGainFromMoreNodes() {
        return lacksCoverage(false)
                || manifest.getNodesCount() == 0
                || manifest.getTableProblemsList().stream()
                        .filter(problem -> problem.getPreventsRestore()
                                && TableProblems.REPLICA_KINDS.contains(problem.getKind())
                                && !problem.getHostId().isEmpty()
                                && !SystemKeyspaces.contains(problem.getKeyspace()))
                        .anyMatch(problem ->
                                BitSet.valueOf(problem.getNodeBitmap().toByteArray())
                                                .cardinality()
                                        < manifest.getNodesCount());
    }

    /** Throws {@link BackupFailedException} if this lacks coverage or omits every table. */
    void checkUsableAsPoint(CapturedMetadata metadata, boolean requireAllReplicas) {
        if (reason != null && (lacksCoverage(requireAllReplicas) || omitsAllTables(metadata))) {
            throw new BackupFailedException(reason.code(), reason.message());
        }
    }

    private boolean omitsAllTables(CapturedMetadata metadata) {
        TableSelection selection = RootManifests.getSelection(manifest);
        return TableProblems.findUncoveredTableIds(manifest).stream()
                        .filter(id ->
                                metadata.findUserTable(id.toBytes(), selection).isPresent())
                        .count()
                == metadata.countUserTables(selection);
    }

    BackupOutcome withManifest(RootManifest newManifest) {
        return new BackupOutcome(newManifest, status, reason, unrestorableTables);
    }

    BackupEvents.BackupCommitted createCommit(
            DataLosses losses, String managerId, BlobReference rootManifest, List<SessionId> sessions) {
        List<SavedNode> nodes = manifest.getNodesList();
        BackupResult result = new BackupResult(
                rootManifest,
                status,
                status == BackupStatus.DATA_ONLY
                        ? null
                        : new Epoch(manifest.getSchema().getEpoch()),
                BackupViews.toCoverage(manifest.getCoverage()),
                manifest.getMissingNodesList().stream()
                        .map(MissingNode::getNode)
                        .map(node ->
                                new BackupResult.MissingHost(HostId.fromBytes(node.getHostId()), node.getAddress()))
                        .toList(),
                nodes.stream().mapToLong(SavedNode::getTotalBytes).sum(),
                nodes.stream().mapToLong(SavedNode::getUploadedBytes).sum(),
                nodes.stream().mapToLong(SavedNode::getRepackedBytes).sum(),
                unrestorableTables,
                lacksRoles(),
                losses);
        return new BackupEvents.BackupCommitted(
                BackupId.parse(manifest.getBackupId()),
                managerId,
                result,
                reason,
                nodes.stream()
                        .map(node -> HostId.fromBytes(node.getNode().getHostId()))
                        .toList(),
                sessions);
    }

    private boolean lacksRoles() {
        return manifest.getKeyspaceCoverageList().stream()
                        .anyMatch(coverage -> coverage.getLevel() == CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT
                                && coverage.getKeyspacesList().contains(SystemKeyspaces.AUTH))
                || manifest.getTableProblemsList().stream()
                        .anyMatch(problem -> problem.getPreventsRestore()
                                && problem.getKeyspace().equals(SystemKeyspaces.AUTH));
    }
}
