package io.schemafence.manager.restore.data;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.manager.cluster.RestoreAgentClient;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.restore.ring.RangeAssignment;
import io.schemafence.manager.restore.shuffle.ShuffleScheduler;
import io.schemafence.protocol.agent.AwaitRestoreRequest;
import io.schemafence.protocol.agent.ImportTablesRequest;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.ShuffleSchedule;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.RestoreBatch;
import io.schemafence.protocol.format.ShufflePlan;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.NodeState;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one agent stage and import one assignment of ranges. After a failure that is not permanent, it repeats the calls
 * from the plan on, and the agent resumes from its staging directory. In a shuffle it goes on after the import, and also
 * serves a node without ranges, because each agent is a reader for the others.
 */
final class NodeLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeLoader.class);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(10);

    /** For how long the failures of a reachable node may recur while no node has read from the store. */
    private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(15);
    /** This long without a failure ends an outage. Polls succeed between the failures of a store. */
    private static final Duration RECOVERY_PERIOD = Duration.ofMinutes(5);

    /** This long without a failure shows that the node is no longer blocked. The store's own retries take less. */
    private static final Duration BLOCKAGE_END_PERIOD = Duration.ofSeconds(30);

    /** Limits the failures that are no outage. */
    private static final int MAX_FAILURE_COUNT = 20;

    /** One series of calls, which ends at its first failure. */
    private static final class Attempt {
        boolean planAccepted;
        int acceptedImportCount;
        boolean sending;
        boolean polling;
        boolean staged;
        long sentScheduleVersion;
        Duration nextPollTime = Duration.ZERO;
    }

    private final LoadContext context;
    private final EventLoop loop;
    private final RestoreAgentClient agents;
    private final HostId hostId;
    private final NodeState node;
    private final RangeAssignment assignment;
    private final String assignmentId;
    private final ImmutableRangeSet<Long> ranges;
    private final ShufflePlan shuffle;
    private Attempt attempt = new Attempt();
    private Duration outageStartTime = Duration.ZERO;
    private @Nullable Duration lastFailureTime;
    private String lastFailure = "";
    private int failureCount;
    private @Nullable NodeRestoreProgress lastReport;
    private BitSet stagedBatches = new BitSet();
    private long maxStagedBytes;
    private @Nullable Duration blockageStartTime;
    private @Nullable Duration readerFailureStartTime;
    private boolean imported;
    private boolean ended;

    NodeLoader(LoadContext context, HostId hostId, RangeAssignment assignment) {
        this.context = context;
        this.hostId = hostId;
        this.assignment = assignment;
        assignmentId = assignment.computeId();
        ranges = assignment.uniteRanges();
        shuffle = context.requests().getPlan().getShuffle();
        loop = context.nodes().getLoop();
        agents = context.nodes().getAgents();
        node = context.nodes().getState(hostId);
    }

    boolean isStaged(RangeAssignment missing) {
        return attempt.staged && assignment.encloses(missing);
    }

    /**
     * Returns whether the node needs a new loader for {@code missing}. Once imports are permitted, an assignment that has
     * become too small is finished first, so that its download is not wasted.
     */
    boolean isObsolete(RangeAssignment missing) {
        return ended
                || (isOnlyReader() && !missing.isEmpty())
                || !node.getNodeFingerprint()
                        .equals(context.nodes().getState(hostId).getNodeFingerprint())
                || (context.imports().isEmpty() && !assignment.encloses(missing));
    }

    /** Returns whether the node has nothing left to load, and only reads saved nodes for the others. */
    boolean isOnlyReader() {
        return imported || assignment.isEmpty();
    }

    boolean hasReported() {
        return lastReport != null;
    }

    boolean hasSchedule() {
        return getLastReport().getScheduleVersion() != 0;
    }

    boolean isServing() {
        return hasSchedule() && !hasFailedFor(Duration.ZERO);
    }

    boolean lacksBatches() {
        return !isOnlyReader() && !attempt.staged;
    }

    ShuffleScheduler.Target describeTarget() {
        return new ShuffleScheduler.Target(ranges, stagedBatches);
    }

    List<HostId> getFailedReaders() {
        return lacksBatches()
                ? getLastReport().getFailedReadersList().stream()
                        .map(HostId::fromBytes)
                        .toList()
                : List.of();
    }

    /** Returns the readers that the node reports as failed, if it has reported some for all of the last {@code duration}. */
    List<HostId> getReadersFailedFor(Duration duration) {
        return readerFailureStartTime != null && loop.hasElapsed(duration, readerFailureStartTime)
                ? getFailedReaders()
                : List.of();
    }

    /** Returns whether the node's job has kept failing for {@code duration}, without staging anything new. */
    boolean hasFailedFor(Duration duration) {
        return blockageStartTime != null
                && lastFailureTime != null
                && lastFailureTime.minus(blockageStartTime).compareTo(duration) >= 0
                && !loop.hasElapsed(BLOCKAGE_END_PERIOD, lastFailureTime);
    }

    Optional<String> findBlockage(Duration duration) {
        if (!isOnlyReader() && hasFailedFor(duration)) {
            return Optional.of(lastFailure);
        }
        return Optional.ofNullable(readerFailureStartTime)
                .filter(time -> lacksBatches() && loop.hasElapsed(duration, time))
                .map(time ->
                        "Node " + node.getAddress() + " gets no rows from the peer ports of the agents of the nodes "
                                + context.nodes().describeAddresses(Set.copyOf(getFailedReaders())));
    }

    long getUnimportedBytes() {
        return Math.max(0, getLastReport().getStagedBytes() - getLastReport().getImportedBytes());
    }

    long countUnimportedTables() {
        return Math.max(
                0,
                context.requests().getTableCount()
                        - context.skippedTables().size()
                        - getLastReport().getImportedTableCount()
                        - getLastReport().getImportRejectionsCount());
    }

    /** Returns what is left of {@code plannedBytes}: at least 1 until the node has staged everything. */
    long estimateUnstagedBytes(long plannedBytes) {
        double totalBytes = (double) shuffle.getBatchesList().stream()
                .mapToLong(RestoreBatch::getNodeBytes)
                .sum();
        double stagedBytes = (double) stagedBatches.stream()
                .mapToLong(index -> shuffle.getBatches(index).getNodeBytes())
                .sum();
        long unstagedBytes = stagedBytes > 0
                ? Math.round((double) plannedBytes * (1 - stagedBytes / totalBytes))
                : plannedBytes - getLastReport().getStagedBytes();
        int tableCount = context.requests().getTableCount();
        return getLastReport().getStagedTableCount() == tableCount ? 0 : Math.max(1, unstagedBytes);
    }

    Optional<String> findRecentFailure() {
        return Optional.ofNullable(lastFailureTime)
                .filter(time -> !loop.hasElapsed(RECOVERY_PERIOD, time))
                .map(time -> lastFailure);
    }

    /** Ignores the answers that are still to come. */
    void stopLoading() {
        ended = true;
    }

    /** Starts the calls that are due. */
    void sendDueCalls() {
        if (ended
                || (lastFailureTime != null && !loop.hasElapsed(computeRetryDelay(lastFailureTime), lastFailureTime))) {
            return;
        }
        if (!attempt.sending) {
            sendNextRequest();
        }
        Optional<ShuffleSchedule> schedule = context.shuffle().findSchedule(hostId);
        // A poll that waits would delay the first schedule.
        boolean mayWait = schedule.isPresent() || shuffle.getBatchesCount() == 0;
        boolean awaitsImport = !isOnlyReader() && context.isEveryImportPermitted();
        boolean isDue = (awaitsImport && mayWait)
                || schedule.filter(current -> current.getVersion() != attempt.sentScheduleVersion)
                        .isPresent()
                || loop.getTime().compareTo(attempt.nextPollTime) >= 0;
        if (!attempt.sending && !attempt.polling && isDue) {
            pollProgress(awaitsImport, mayWait ? POLL_TIMEOUT : Duration.ZERO, schedule);
        }
    }

    private NodeRestoreProgress getLastReport() {
        return requireNonNullElse(lastReport, NodeRestoreProgress.getDefaultInstance());
    }

    /** Each attempt sends the whole plan again, so the delay grows to a tenth of the blockage's duration. */
    private Duration computeRetryDelay(Duration failureTime) {
        Duration delay = failureTime
                .minus(requireNonNullElse(blockageStartTime, failureTime))
                .dividedBy(10);
        return Comparators.min(MAX_RETRY_DELAY, Comparators.max(RETRY_DELAY, delay));
    }

    private void sendNextRequest() {
        if (!attempt.planAccepted) {
            attempt.sending = true;
            handleAnswer(context.sendPlan(hostId, assignment), accepted -> {
                attempt.planAccepted = true;
                attempt.sending = false;
            });
        } else if (!isOnlyReader()
                && attempt.acceptedImportCount < context.imports().size()) {
            attempt.sending = true;
            ImportTablesRequest request = context.imports().get(attempt.acceptedImportCount);
            handleAnswer(
                    context.budget()
                            .sendRequest(
                                    request.getSerializedSize(),
                                    () -> context.nodes()
                                            .callNode(hostId, endpoint -> agents.importTables(endpoint, request))),
                    accepted -> {
                        attempt.acceptedImportCount++;
                        attempt.sending = false;
                    });
        }
    }

    private void pollProgress(boolean awaitsImport, Duration timeout, Optional<ShuffleSchedule> schedule) {
        attempt.polling = true;
        attempt.nextPollTime = loop.getTime().plus(POLL_TIMEOUT);
        AwaitRestoreRequest.Builder request = AwaitRestoreRequest.newBuilder()
                .setRestoreId(context.requests().getRestoreId().value())
                .setAssignmentId(assignmentId)
                .setMilestone(
                        awaitsImport ? AwaitRestoreRequest.Milestone.IMPORTED : AwaitRestoreRequest.Milestone.STAGED)
                .setReleasedTableCount(awaitsImport ? context.countPermittedTables() : 0)
                .setYieldsProcessor(context.createsTablesInBulk().getAsBoolean() && !context.isEveryImportPermitted())
                .setTimeoutMillis(timeout.toMillis())
                .setMaxBytesPerSecond(context.rateLimit().getAsLong());
        schedule.filter(current -> current.getVersion() != attempt.sentScheduleVersion
                        || current.getVersion() != getLastReport().getScheduleVersion())
                .ifPresent(current -> request.setSchedule(current.toBuilder().setOwnHostId(hostId.toBytes())));
        schedule.ifPresent(current -> attempt.sentScheduleVersion = current.getVersion());
        handleAnswer(
                context.nodes().callNode(hostId, endpoint -> agents.awaitRestore(endpoint, request.build())),
                progress -> {
                    attempt.polling = false;
                    recordReport(progress);
                    if (!progress.getFailure().isEmpty()
                            && !progress.getImportRejectionsMap().containsValue(progress.getFailure())) {
                        handleFailure(new AgentException(classifyFailure(progress), progress.getFailure()));
                    } else if (progress.getMilestoneReached() && awaitsImport) {
                        context.filled().markFilled(hostId, node.getNodeFingerprint(), assignment);
                        context.report().addImport();
                        imported = true;
                        ended = shuffle.getBatchesCount() == 0;
                    } else {
                        attempt.staged = progress.getMilestoneReached();
                    }
                });
    }

    private void recordReport(NodeRestoreProgress progress) {
        context.report().addReport(hostId, progress);
        context.report().getTimeline(hostId, node.getAddress()).addReport(progress, loop.getTime());
        lastReport = progress;
        stagedBatches = BitSet.valueOf(progress.getStagedBatches().toByteArray());
        if (progress.getStagedBytes() > maxStagedBytes) {
            maxStagedBytes = progress.getStagedBytes();
            blockageStartTime = null;
        }
        readerFailureStartTime = progress.getFailedReadersCount() == 0
                ? null
                : requireNonNullElse(readerFailureStartTime, loop.getTime());
    }

    private static AgentException.Kind classifyFailure(NodeRestoreProgress progress) {
        if (progress.getStoreDenied()) {
            return AgentException.Kind.STORE_DENIED;
        }
        return progress.getRetryable() ? AgentException.Kind.NODE_UNAVAILABLE : AgentException.Kind.REFUSED;
    }

    private <T> void handleAnswer(CompletableFuture<T> call, Consumer<T> onSuccess) {
        Attempt caller = attempt;
        loop.onCompletion(
                call,
                answer -> {
                    if (!ended && attempt.equals(caller)) {
                        onSuccess.accept(answer);
                        sendDueCalls();
                    }
                },
                failure -> {
                    if (!ended && attempt.equals(caller)) {
                        handleFailure(failure);
                    }
                });
    }

    private void handleFailure(Throwable failure) {
        if (lastFailureTime == null || loop.hasElapsed(RECOVERY_PERIOD, lastFailureTime)) {
            outageStartTime = loop.getTime();
        }
        if (blockageStartTime == null
                || lastFailureTime == null
                || loop.hasElapsed(BLOCKAGE_END_PERIOD, lastFailureTime)) {
            blockageStartTime = loop.getTime();
        }
        lastFailureTime = loop.getTime();
        lastFailure = "Node " + node.getAddress() + ": " + failure.getMessage();
        if (!(failure instanceof AgentException e) || !mayRetry(e.getKind())) {
            throw new AgentException(AgentException.Kind.REFUSED, lastFailure, failure);
        }
        if (attempt.planAccepted) {
            LOGGER.warn(
                    "Resuming {} on node {} after: {}",
                    context.requests().getRestoreId(),
                    node.getAddress(),
                    failure.getMessage());
        }
        attempt = new Attempt();
    }

    /** Other agents replace a node that only reads. A store that has served the restore is waited for until a cancellation. */
    private boolean mayRetry(AgentException.Kind kind) {
        boolean isTemporary = kind.isOutage() || kind == AgentException.Kind.STORE_DENIED;
        if (isOnlyReader() || (isTemporary && context.hasReadStore())) {
            return true;
        }
        return !kind.isPermanent()
                && (kind.isOutage() || ++failureCount <= MAX_FAILURE_COUNT)
                && !loop.hasElapsed(OUTAGE_TIMEOUT, outageStartTime);
    }
}
