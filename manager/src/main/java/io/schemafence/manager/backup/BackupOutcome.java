package io.schemafence.manager.backup;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.MissingNode;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.TableProblem.Kind;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.backup.BackupViews;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupResult;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A root manifest and the status that follows from it.
 *
 * @param reason null exactly when the status is restorable
 */
record BackupOutcome(
        RootManifest manifest,
        BackupStatus status,
        @Nullable Reason reason) {
    private static final int MAX_NAMED_COUNT = 10;

    /** Decides the status. {@code barrierFailure} explains a manifest without a schema. */
    static BackupOutcome decideOutcome(RootManifest manifest, boolean requireAllReplicas, String barrierFailure) {
        Optional<Reason> dataOnlyReason = manifest.hasSchema()
                ? findTableReason(manifest, Kind.HEADER_MISMATCH)
                        .or(() -> findTableReason(manifest, Kind.TRUNCATED_DURING_SNAPSHOT))
                : Optional.of(new Reason(
                        "barrier_failed",
                        "The schema barrier failed, so the data was saved without a proven schema: " + barrierFailure));
        if (dataOnlyReason.isPresent()) {
            return new BackupOutcome(manifest, BackupStatus.DATA_ONLY, dataOnlyReason.get());
        }
        return findTableReason(manifest, Kind.CORRUPT_SOURCE_FILE)
                .or(() -> findCoverageReason(manifest, requireAllReplicas))
                .or(() -> findTableReason(manifest, Kind.ACCORD_TABLE))
                .map(reason -> new BackupOutcome(manifest, BackupStatus.INCOMPLETE, reason))
                .orElseGet(() -> new BackupOutcome(manifest, BackupStatus.RESTORABLE, null));
    }

    /** Returns whether the backup needs the data of further nodes. */
    boolean lacksCoverage(boolean requireAllReplicas) {
        return findCoverageReason(manifest, requireAllReplicas).isPresent();
    }

    BackupEvents.BackupCommitted createCommit(String managerId, BlobReference rootManifest) {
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
                nodes.stream().mapToLong(SavedNode::getRepackedBytes).sum());
        return new BackupEvents.BackupCommitted(
                BackupId.parse(manifest.getBackupId()),
                managerId,
                result,
                reason,
                nodes.stream()
                        .map(node -> HostId.fromBytes(node.getNode().getHostId()))
                        .toList());
    }

    /** Neither a table that was dropped during the backup nor a system table decides the status. */
    private static Optional<Reason> findTableReason(RootManifest manifest, Kind kind) {
        Set<ByteString> droppedTableIds = manifest.getDroppedTablesList().stream()
                .map(dropped -> dropped.getTable().getId())
                .collect(Collectors.toSet());
        List<String> descriptions = manifest.getTableProblemsList().stream()
                .filter(problem -> problem.getKind() == kind && problem.getPreventsRestore())
                .filter(problem -> !droppedTableIds.contains(problem.getTableId())
                        && !SystemKeyspaces.contains(problem.getKeyspace()))
                .map(problem ->
                        "Table " + problem.getKeyspace() + "." + problem.getTable() + ": " + problem.getDetail())
                .toList();
        return descriptions.isEmpty()
                ? Optional.empty()
                : Optional.of(new Reason(kind.name().toLowerCase(Locale.ROOT), summarizeList(descriptions)));
    }

    private static Optional<Reason> findCoverageReason(RootManifest manifest, boolean requireAllReplicas) {
        CoverageLevel required =
                requireAllReplicas ? CoverageLevel.COVERAGE_LEVEL_ALL : CoverageLevel.COVERAGE_LEVEL_QUORUM;
        if (manifest.getCoverage().compareTo(required) >= 0) {
            return Optional.empty();
        }
        List<String> keyspaces = Stream.concat(
                        manifest.getKeyspaceCoverageList().stream()
                                .filter(coverage -> !coverage.getSystem()
                                        && coverage.getLevel().compareTo(required) < 0)
                                .flatMap(coverage -> coverage.getKeyspacesList().stream()),
                        manifest.getTableProblemsList().stream()
                                .filter(problem -> problem.getKind() == Kind.CORRUPT_SOURCE_FILE && requireAllReplicas)
                                .map(problem -> problem.getKeyspace() + " (" + problem.getDetail() + ")"))
                .toList();
        List<String> missingNodes = manifest.getMissingNodesList().stream()
                .map(missing -> missing.getNode().getAddress() + ", " + missing.getReason())
                .toList();
        return Optional.of(new Reason(
                "insufficient_coverage",
                (requireAllReplicas ? "Not every replica" : "Less than a quorum of replicas")
                        + " was saved for keyspaces: " + summarizeList(keyspaces)
                        + (missingNodes.isEmpty()
                                ? ". No node is missing; ranges may have moved during the backup"
                                : ". Missing nodes: " + summarizeList(missingNodes))));
    }

    private static String summarizeList(List<String> elements) {
        return elements.stream().limit(MAX_NAMED_COUNT).collect(Collectors.joining("; "))
                + (elements.size() > MAX_NAMED_COUNT ? "; and " + (elements.size() - MAX_NAMED_COUNT) + " more" : "");
    }
}
