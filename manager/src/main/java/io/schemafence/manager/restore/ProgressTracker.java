package io.schemafence.manager.restore;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.restore.data.DataLoader;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.ring.FilledRanges;
import io.schemafence.manager.restore.schema.SchemaClient;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.catalog.RestoreNode;
import io.schemafence.repository.catalog.RestorePhase;
import io.schemafence.repository.catalog.RestoreProgress;
import io.schemafence.store.StoreException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Publishes and records the progress of a running restore, notices when there is none, and stops a cancelled one. */
final class ProgressTracker {
    /** A running restore records its progress at least this often. */
    static final Duration RECORD_INTERVAL = Duration.ofMinutes(5);

    private static final Logger LOGGER = LoggerFactory.getLogger(ProgressTracker.class);
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(250);
    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(5);
    /** Applies if the cause is known. */
    private static final Duration BLOCKED_TIMEOUT = Duration.ofSeconds(20);

    private final Set<String> warnings = new LinkedHashSet<>();
    private final TransferRates rates = new TransferRates();
    private final RestoreLog log;
    private final RestorePlan plan;
    private final TargetNodes nodes;
    private final EventLoop loop;
    private final SchemaClient schema;
    private final DataLoader data;
    private final TruncationBaseline truncations;
    private final BiConsumer<RestoreProgress, TransferProgress> listener;
    private Duration lastRecordTime;
    private Duration lastChangeTime;
    private long lastChangeCount;
    private long lastFirstReportCount;
    private boolean backingUp;

    /** Creates a tracker that passes each update to {@code listener}. */
    ProgressTracker(
            RestoreLog log,
            RestorePlan plan,
            TargetNodes nodes,
            SchemaClient schema,
            DataLoader data,
            TruncationBaseline truncations,
            BiConsumer<RestoreProgress, TransferProgress> listener) {
        this.log = log;
        this.plan = plan;
        this.nodes = nodes;
        this.schema = schema;
        this.data = data;
        this.truncations = truncations;
        this.listener = listener;
        loop = nodes.getLoop();
        lastRecordTime = loop.getTime();
        lastChangeTime = loop.getTime();
    }

    /** Keeps tracking while the loop runs. The loop throws {@link CatalogRefusalException} once the restore is cancelled. */
    void trackProgress() {
        RestoreEntry entry = log.getEntry();
        entry.checkRunning();
        long changeCount = schema.getChangeCount() + data.getReport().getChangeCount();
        if (changeCount != lastChangeCount || backingUp) {
            lastChangeCount = changeCount;
            lastChangeTime = loop.getTime();
        }
        RestoreProgress progress = publishProgress(entry.progress().phase());
        boolean isStallChanged =
                (progress.stallReason() == null) != (entry.progress().stallReason() == null);
        // The agents forget the files that they have skipped at a restart, so those warnings must not wait.
        boolean isUrgent = isStallChanged || !entry.progress().warnings().containsAll(progress.warnings());
        if (loop.hasElapsed(isUrgent ? Duration.ofSeconds(5) : RECORD_INTERVAL, lastRecordTime)) {
            try {
                recordProgress(progress, ByteString.EMPTY);
            } catch (StoreException e) {
                LOGGER.warn("Cannot record the progress of {}: {}", entry.id(), e.getMessage());
            }
        }
        loop.schedule(UPDATE_INTERVAL, this::trackProgress);
    }

    /** Counts the time until {@link #finishSafetyBackup} as progress, because a backup has a deadline of its own. */
    void startSafetyBackup() {
        backingUp = true;
    }

    void finishSafetyBackup() {
        backingUp = false;
    }

    /** Records {@code backup} at once, because it may supersede another within one phase. */
    void recordSafetyBackup(SafetyBackup.Result backup) {
        backup.warning().ifPresent(warnings::add);
        recordProgress(describeProgress(log.getEntry().progress().phase(), backup.id()), ByteString.EMPTY);
    }

    /** Records {@code warning} at once, so that it survives this manager. */
    void recordWarning(String warning) {
        warnings.add(warning);
        recordProgress(publishProgress(log.getEntry().progress().phase()), ByteString.EMPTY);
    }

    void addWarning(String warning) {
        warnings.add(warning);
    }

    /** Records {@code phase} unless the restore has reached it before, with the compressed {@code grants} unless they are empty. */
    void enterPhase(RestorePhase phase, ByteString grants) {
        if (log.getEntry().progress().phase().isBefore(phase)) {
            lastChangeTime = loop.getTime();
            recordProgress(publishProgress(phase), grants);
            LOGGER.info(
                    "{} is in phase {} after {} ms",
                    log.getEntry().id(),
                    phase,
                    loop.getTime().toMillis());
        }
    }

    /** Logs where each node's time went, in milliseconds since this manager began to run the restore. */
    void logTimelines() {
        RestoreId id = log.getEntry().id();
        LOGGER.info("{} ran on this manager for {} ms", id, loop.getTime().toMillis());
        data.getReport().describeTimelines().forEach(figures -> LOGGER.info("{} {}", id, figures));
    }

    @CanIgnoreReturnValue
    RestoreProgress publishProgress(RestorePhase phase) {
        RestoreProgress progress = describeProgress(phase, null);
        if (data.getReport().getFirstReportCount() != lastFirstReportCount) {
            lastFirstReportCount = data.getReport().getFirstReportCount();
            rates.clearSamples();
        }
        listener.accept(
                progress,
                rates.addSample(
                        loop.getTime(), data.readCounters(log.getEntry().scope().totalBytes())));
        return progress;
    }

    /** With a null {@code safetyBackupId}, the log keeps the one that it has. */
    private RestoreProgress describeProgress(RestorePhase phase, @Nullable BackupId safetyBackupId) {
        RestoreProgress recorded = log.getEntry().progress();
        // From then on the nodes' states are final, and a successor could not find them again.
        boolean isLoading = recorded.phase().isBefore(RestorePhase.FINISHING);
        FilledRanges filled = data.getFilledRanges();
        return new RestoreProgress(
                phase,
                data.getReport().getDownloadedBytes(),
                data.getReport().getImportedBytes(),
                isLoading ? describeNodes(filled) : recorded.nodes(),
                isLoading && phase == RestorePhase.FINISHING
                        ? filled.getRing().findDatacentersWithoutQuorum(filled.getFilledNodes())
                        : recorded.datacentersWithoutQuorum(),
                safetyBackupId,
                Stream.concat(warnings.stream(), describeSkippedReplicas().stream())
                        .toList(),
                findStallReason().orElse(null));
    }

    private void recordProgress(RestoreProgress progress, ByteString grants) {
        lastRecordTime = loop.getTime();
        log.recordProgress(progress, grants);
    }

    private List<RestoreNode> describeNodes(FilledRanges filled) {
        Set<HostId> loading = data.isStopped() ? Set.of() : data.getAwaitedNodes();
        return filled.getRing().getReplicas().stream()
                .map(hostId -> {
                    RestoreNode.State unfilledState =
                            loading.contains(hostId) ? RestoreNode.State.LOADING : RestoreNode.State.PENDING;
                    return new RestoreNode(
                            hostId,
                            filled.getRing().getMember(hostId).getAddress(),
                            filled.getMissingRanges(hostId).isEmpty() ? RestoreNode.State.FILLED : unfilledState,
                            loading.contains(hostId)
                                    ? truncations.obtainDigest(nodes.getState(hostId))
                                    : truncations.findDigest(hostId));
                })
                .toList();
    }

    private List<String> describeSkippedReplicas() {
        return data.getReport().getSkippedReplicas().stream()
                .flatMap(skipped -> plan.getTablesList().stream()
                        .filter(table -> table.getSourceId().equals(skipped.getSourceTableId()))
                        .map(table -> "Table " + TableName.of(table.getTarget())
                                + (skipped.getRowsMissing()
                                        ? " lacks the rows of unreadable files"
                                        : " was restored without the files")
                                + " of source node "
                                + HostId.fromBytes(skipped.getSourceHostId()) + ": " + skipped.getReason()))
                .toList();
    }

    private Optional<String> findStallReason() {
        // An attempt that fails at one object downloads others again, which is no progress.
        Optional<String> blockage = data.findBlockage(BLOCKED_TIMEOUT);
        if (!loop.hasElapsed(BLOCKED_TIMEOUT, lastChangeTime)) {
            return blockage;
        }
        if (schema.isBlockedByRangeMovement()) {
            return Optional.of(
                    "Cassandra creates no keyspace with a new replication while a node is joining, leaving or moving");
        }
        return nodes.describeMissingQuorum()
                .or(() -> blockage)
                .or(() -> loop.hasElapsed(STALL_TIMEOUT, lastChangeTime)
                        ? Optional.of("Nothing has changed for " + STALL_TIMEOUT.toMinutes() + " minutes"
                                + nodes.describeErrors() + data.describeFailures())
                        : Optional.empty());
    }
}
