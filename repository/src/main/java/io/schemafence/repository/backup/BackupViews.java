package io.schemafence.repository.backup;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.KeyspaceCoverage;
import io.schemafence.protocol.format.NodeStepTimes;
import io.schemafence.protocol.format.RingNode;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.backup.BackupView.KeyspaceCoverageView;
import io.schemafence.repository.backup.BackupView.MissingNodeView;
import io.schemafence.repository.backup.BackupView.NodeView;
import io.schemafence.repository.backup.BackupView.TableProblemView;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupParameters;
import io.schemafence.repository.catalog.BackupResult;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.catalog.PointSeries;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.RecordHeader;
import io.schemafence.repository.catalog.ScheduleSlot;
import io.schemafence.repository.coverage.UncountedReplica;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Describes backups from the repository alone. */
public final class BackupViews {
    private BackupViews() {}

    /** Returns every backup, oldest first, without reading a manifest. */
    public static List<BackupView> listBackups(CatalogState state) {
        return state.listBackups().stream()
                .map(backup -> createView(state, backup, Optional.empty()))
                .toList();
    }

    /** Returns one backup or recovery point, without reading a manifest. */
    public static BackupView describeEntry(CatalogState state, BackupEntry source) {
        return createView(state, source, Optional.empty());
    }

    /** Returns one backup with the details of its root manifest. */
    public static BackupView showBackup(ObjectStore store, CatalogState state, BackupEntry backup) {
        return showBackup(reference -> RootManifests.read(store, reference), state, backup);
    }

    /** Returns one backup with the details of the root manifest that {@code readManifest} provides. */
    public static BackupView showBackup(
            Function<BlobReference, RootManifest> readManifest, CatalogState state, BackupEntry backup) {
        try {
            return createView(
                    state,
                    backup,
                    Optional.ofNullable(backup.result())
                            .map(BackupResult::rootManifest)
                            .map(readManifest));
        } catch (ObjectNotFoundException | CorruptObjectException e) {
            if (backup.getStatus() != BackupStatus.DAMAGED) {
                throw e;
            }
            return createView(state, backup, Optional.empty());
        }
    }

    /** Returns the catalog's name for a manifest's coverage level. */
    public static Coverage toCoverage(CoverageLevel level) {
        return switch (level) {
            case COVERAGE_LEVEL_ALL -> Coverage.ALL;
            case COVERAGE_LEVEL_QUORUM -> Coverage.QUORUM;
            case COVERAGE_LEVEL_INSUFFICIENT, UNRECOGNIZED -> Coverage.INSUFFICIENT;
        };
    }

    private static BackupView createView(CatalogState state, BackupEntry backup, Optional<RootManifest> manifest) {
        Optional<BackupResult> result = Optional.ofNullable(backup.result());
        Optional<Reason> reason = backup.findReason();
        BackupParameters parameters = backup.parameters();
        return new BackupView(
                backup.id().value(),
                backup.getStatus(),
                reason.map(Reason::message).orElse(null),
                reason.map(Reason::code).map(ReasonCode::toString).orElse(null),
                backup.start().time(),
                Optional.ofNullable(backup.end()).map(RecordHeader::time).orElse(null),
                result.map(BackupResult::schemaEpoch).map(Epoch::value).orElse(null),
                result.map(BackupResult::coverage).orElse(null),
                manifest.map(BackupViews::describeMissingNodes).orElseGet(() -> listMissingNodes(result)),
                result.map(BackupResult::totalBytes).orElse(0L),
                result.map(BackupResult::uploadedBytes).orElse(0L),
                result.map(BackupResult::repackedBytes).orElse(0L),
                parameters.selection().includes(),
                parameters.selection().excludes(),
                backup.start().actor(),
                Optional.ofNullable(parameters.slot())
                        .map(ScheduleSlot::scheduleName)
                        .orElse(null),
                state.holds().contains(backup.id())
                        || state.findSeriesOfPoint(backup.id())
                                .filter(PointSeries::held)
                                .isPresent(),
                manifest.filter(RootManifest::hasBarrier)
                        .map(root -> root.getBarrier().getEpoch())
                        .orElse(null),
                null,
                describeAll(manifest.map(RootManifest::getNodesList), BackupViews::describeNode),
                describeAll(manifest.map(RootManifest::getKeyspaceCoverageList), BackupViews::describeCoverage),
                describeAll(manifest.map(BackupViews::listProblems), BackupViews::describeProblem),
                describeAll(
                        manifest.map(RootManifest::getDroppedTablesList),
                        dropped -> dropped.getTable().getKeyspace() + "."
                                + dropped.getTable().getName()),
                manifest.map(UncountedReplica::listReplicas).orElse(null),
                null);
    }

    private static <T, V> @Nullable List<V> describeAll(Optional<List<T>> elements, Function<T, V> describe) {
        return elements.map(list -> list.stream().map(describe).toList()).orElse(null);
    }

    private static List<MissingNodeView> listMissingNodes(Optional<BackupResult> result) {
        return result.map(BackupResult::missingNodes).orElse(List.of()).stream()
                .map(host -> new MissingNodeView(host.hostId().toString(), host.address(), null))
                .toList();
    }

    private static List<MissingNodeView> describeMissingNodes(RootManifest manifest) {
        return manifest.getMissingNodesList().stream()
                .map(missing -> new MissingNodeView(
                        HostId.fromBytes(missing.getNode().getHostId()).toString(),
                        missing.getNode().getAddress(),
                        missing.getReason()))
                .toList();
    }

    private static NodeView describeNode(SavedNode saved) {
        RingNode node = saved.getNode();
        NodeStepTimes times = saved.getStepTimes();
        return new NodeView(
                HostId.fromBytes(node.getHostId()).toString(),
                node.getAddress(),
                node.getDatacenter(),
                node.getRack(),
                "saved",
                saved.getSnapshotEpoch(),
                saved.getTotalBytes(),
                saved.getUploadedBytes(),
                0,
                saved.getCassandraVersion(),
                saved.hasStepTimes()
                        ? new BackupView.StepMillis(
                                times.getSnapshotMillis(), times.getUploadMillis(), times.getManifestMillis(), null)
                        : null);
    }

    private static KeyspaceCoverageView describeCoverage(KeyspaceCoverage coverage) {
        return new KeyspaceCoverageView(
                List.copyOf(coverage.getKeyspacesList()),
                toCoverage(coverage.getLevel()),
                coverage.getSystem(),
                coverage.getRangesAtRiskCount());
    }

    /** Every recovery point omits the system keyspaces that no restore reads. */
    private static List<TableProblem> listProblems(RootManifest manifest) {
        return manifest.getTableProblemsList().stream()
                .filter(problem -> problem.getKind() != TableProblem.Kind.OMITTED_FROM_POINT
                        || !SystemKeyspaces.contains(problem.getKeyspace())
                        || problem.getKeyspace().equals(SystemKeyspaces.AUTH))
                .toList();
    }

    private static TableProblemView describeProblem(TableProblem problem) {
        return new TableProblemView(
                TableId.fromBytes(problem.getTableId()).toString(),
                problem.getKeyspace() + "." + problem.getTable(),
                problem.getKind().name().toLowerCase(Locale.ROOT),
                problem.getDetail(),
                problem.getPreventsRestore());
    }
}
