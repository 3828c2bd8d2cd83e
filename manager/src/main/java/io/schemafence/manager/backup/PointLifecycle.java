package io.schemafence.manager.backup;

import com.google.common.collect.Comparators;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupParameters;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.PointSeries;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.RecordHeader;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.catalog.SeriesUsage;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.verify.DamageRecorder;
import java.time.Clock;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The first and last step of a recovery point, which needs no catalog record: its series has pinned what it may reference. */
public final class PointLifecycle {
    private static final Logger LOGGER = LoggerFactory.getLogger(PointLifecycle.class);

    /** After this, a point goes on without the slow nodes that coverage does not need. */
    private static final Duration DEADLINE = Duration.ofSeconds(12);

    private final BackupDependencies dependencies;
    private final String managerId;
    private final Clock clock;
    private final AccordBackoff accordBackoff = new AccordBackoff();
    private Optional<BackupEntry> previousPoint = Optional.empty();

    public PointLifecycle(BackupDependencies dependencies, String managerId, Clock clock) {
        this.dependencies = dependencies;
        this.managerId = managerId;
        this.clock = clock;
    }

    /** Runs the backup procedure and publishes the point {@code id} of the open series of {@code state}. For one thread only.
     *
     * @throws RuntimeException if no point results. Nothing resumes it, and its objects are deleted with its series.
     */
    public void takePoint(CatalogState state, BackupId id) throws InterruptedException {
        PointSeries series = state.getSeriesOfPoint(id);
        RecordHeader start = createHeader(state);
        NodeState contact = dependencies.cluster().readMembers();
        BackupSettings settings = dependencies.settings();
        Duration deadline = Comparators.min(DEADLINE, settings.deadline());
        BackupParameters parameters = new BackupParameters(
                series.selection(), settings.requireAllReplicas(), deadline, null, new Epoch(contact.getEpoch()));
        BackupContext context = new BackupContext(
                dependencies,
                id,
                state.previewPoint(id, parameters, start),
                Duration.between(start.time(), clock.instant()).abs(),
                deadline,
                previousPoint.filter(point -> point.id().isPointOf(series.id())));
        NodeGroup nodes = new NodeGroup(context);
        BackupProgress progress = new BackupProgress();
        try {
            BackupProcedure procedure = new BackupProcedure(context, nodes, progress);
            if (!accordBackoff.isSyncDue()) {
                procedure.skipAccord();
            }
            AuditedBackup backup = procedure.runBackup(contact.getMembersList());
            accordBackoff.recordPoint(
                    backup.outcome().unrestorableTables().reasonsByGlob().containsValue(ReasonCode.ACCORD_TABLE));
            progress.beginStep("commit");
            previousPoint = Optional.of(publishPoint(context, series, start, backup));
            progress.beginStep("done");
            LOGGER.debug("Recovery point {} is {} ({})", id, backup.outcome().status(), progress.formatStepDurations());
        } catch (BackupFailedException e) {
            // If all tables are Accord's, a point without the sync point fails too.
            accordBackoff.recordPoint(e.getReason().code() == ReasonCode.ACCORD_TABLE);
            throw e;
        } finally {
            List<ClusterMember> members = nodes.getMembers();
            dependencies.storeExecutor().execute(() -> BackupLifecycle.releaseNodes(dependencies, id, members));
        }
    }

    private BackupEntry publishPoint(
            BackupContext context, PointSeries series, RecordHeader start, AuditedBackup backup) {
        BackupOutcome outcome = backup.outcome();
        BlobReference root = backup.rootManifest();
        CatalogState state = backup.catalogState();
        Catalog catalog = dependencies.catalog();
        boolean isSeriesUsable = SeriesUsage.USED.claimSeries(dependencies.store(), series.id());
        catalog.checkNoFault();
        catalog.checkOwner(state);
        if (!isSeriesUsable || !state.getSeriesOfPoint(context.id).open()) {
            throw new CatalogRefusalException(
                    Refusal.NOT_RUNNING, "Series " + series.id() + " was closed during recovery point " + context.id);
        }
        dependencies.createLossRecorder().recordLosses(catalog, managerId, backup.lossReport());
        BackupEntry point = new BackupEntry(
                context.id,
                context.parameters,
                start,
                createHeader(state),
                outcome.createCommit(backup.lossReport().losses(), managerId, root, List.of())
                        .result(),
                outcome.reason(),
                null);
        new RecoveryPoints(dependencies.store()).writePoint(series.id(), point);
        // A rollback since the last check takes the root manifest. For backups, RepositoryMonitor notices that.
        new DamageRecorder(dependencies.store(), catalog)
                .recordLostObjects(managerId, ReferencedObjects.ofKeys(List.of(root.getKey())));
        return point;
    }

    private RecordHeader createHeader(CatalogState state) {
        return new RecordHeader(state.position(), clock.instant().truncatedTo(ChronoUnit.MILLIS), managerId);
    }
}
