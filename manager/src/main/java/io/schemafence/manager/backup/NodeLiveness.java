package io.schemafence.manager.backup;

import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.protocol.agent.UploadProgress;
import java.time.Duration;
import java.util.Optional;

/** Decides from one node's answers whether a backup still waits for it. */
final class NodeLiveness {
    private static final int REQUIRED_NODE_TIMEOUT_FACTOR = 3;
    private static final int STALL_TIMEOUT_FACTOR = 2;
    /** Under a lower rate limit, one pack can take longer than the stall timeout. */
    private static final long LOW_RATE_BYTES_PER_SECOND = 4 << 20;

    private final EventLoop loop;
    private final Duration timeout;
    private final Duration optionalTimeout;
    private final Duration markedDownTimeout;
    private Duration lastAnswerTime;
    private Duration lastProgressTime = Duration.ZERO;
    private UploadProgress lastProgress = UploadProgress.getDefaultInstance();
    private UploadProgress reportedProgress = UploadProgress.getDefaultInstance();
    private boolean markedDown;
    private boolean previouslyMissing;
    private boolean knownDown;
    private Optional<String> failure = Optional.empty();

    /**
     * Starts the wait for a node.
     *
     * @param markedDown whether Cassandra's failure detector considers the node down
     * @param previouslyMissing whether the previous backup has already waited for the node in vain
     */
    NodeLiveness(EventLoop loop, WaitPolicy policy, boolean markedDown, boolean previouslyMissing) {
        this.loop = loop;
        timeout = policy.settings().unreachableNodeTimeout();
        optionalTimeout = policy.getOptionalNodeTimeout();
        markedDownTimeout = policy.getMarkedDownTimeout(previouslyMissing);
        this.markedDown = markedDown;
        this.previouslyMissing = previouslyMissing;
        lastAnswerTime = loop.getTime();
    }

    void recordAnswer() {
        lastAnswerTime = loop.getTime();
        markedDown = false;
        previouslyMissing = false;
        knownDown = false;
        failure = Optional.empty();
    }

    /** An agent whose node is paused, or that cannot reach the store, still answers, but with the same progress. */
    void recordProgress(UploadProgress progress) {
        boolean advanced = progress.getState() != lastProgress.getState()
                || progress.getSentBytes() != lastProgress.getSentBytes()
                || progress.getPendingBytes() != lastProgress.getPendingBytes()
                || progress.getUploadedBytes() != lastProgress.getUploadedBytes();
        lastProgress = progress;
        if (progress.getTotalBytes() > 0) {
            reportedProgress = progress.toBuilder()
                    .setTotalBytes(Math.max(progress.getTotalBytes(), reportedProgress.getTotalBytes()))
                    .setUploadedBytes(Math.max(progress.getUploadedBytes(), reportedProgress.getUploadedBytes()))
                    .build();
        }
        if (advanced || progress.getState() != UploadProgress.State.UPLOADING) {
            recordAnswer();
        }
        if (advanced
                || (progress.getBytesPerSecond() > 0 && progress.getBytesPerSecond() < LOW_RATE_BYTES_PER_SECOND)) {
            expectProgress();
        }
    }

    /** Returns the byte counts to show. The totals do not fall when a new attempt starts. */
    UploadProgress getProgress() {
        return reportedProgress;
    }

    /** Restarts the stall timeout. */
    void expectProgress() {
        lastProgressTime = loop.getTime();
    }

    boolean hasRecentProgress() {
        return !loop.hasElapsed(timeout.multipliedBy(STALL_TIMEOUT_FACTOR), lastProgressTime);
    }

    /** Restarts the timeout of a node that was silent only because it was not being asked. */
    void expectAnswer() {
        if (failure.isEmpty()) {
            lastAnswerTime = loop.getTime();
        }
    }

    /** Records a failed call. {@code nodeDown} is whether the agent said that Cassandra is not serving. */
    void recordFailure(String message, boolean nodeDown) {
        failure = Optional.of(message);
        knownDown = nodeDown || markedDown || previouslyMissing;
    }

    /** Returns the failure of the last call. */
    Optional<String> getFailure() {
        return failure;
    }

    Duration getReconnectDelay() {
        return isAwaitedIfRequired() ? Duration.ofMillis(250) : Duration.ofSeconds(2);
    }

    /** Returns whether the node has answered within the timeout and is not known to be down. */
    boolean isAwaited() {
        return isAwaitedWithin(optionalTimeout);
    }

    /** Like {@link #isAwaited}, without the shorter timeout of a continuous backup. */
    boolean isAwaitedWithFullTimeout() {
        return isAwaitedWithin(timeout);
    }

    private boolean isAwaitedWithin(Duration answerTimeout) {
        return !knownDown && !loop.hasElapsed(markedDown ? markedDownTimeout : answerTimeout, lastAnswerTime);
    }

    /** Returns whether to wait for the node when coverage does not hold. The failure detector alone may be wrong. */
    boolean isAwaitedIfRequired() {
        return !(markedDown && failure.isPresent())
                && !loop.hasElapsed(timeout.multipliedBy(REQUIRED_NODE_TIMEOUT_FACTOR), lastAnswerTime);
    }
}
