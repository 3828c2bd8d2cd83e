package io.schemafence.manager.backup;

import com.google.common.base.Throwables;
import io.schemafence.protocol.agent.AuditRequest;
import io.schemafence.protocol.agent.AuditResponse;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.UnusableObjects;
import io.schemafence.protocol.id.AttemptId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One node's manifest, and the check that the repository still has its objects after the root manifest was stored.
 *
 * <p>A node that waits for others is audited early too. A later rollback that takes one of its objects also takes its
 * manifest, which the manager can check by itself, so the node counts even if it dies. That needs a manifest
 * that the node has stored. Runs on the event loop.
 */
final class NodeAudit {
    private static final Duration EARLY_AUDIT_DELAY = Duration.ofSeconds(1);

    private final BackupContext context;
    private final NodeDriver driver;
    private final AttemptId attemptId;
    private final StoredNode node;
    private boolean passedEarly;
    private boolean requested;
    private boolean cancelled;
    private Optional<AuditResponse> result = Optional.empty();
    private Optional<Duration> endTime = Optional.empty();

    NodeAudit(BackupContext context, NodeDriver driver, AttemptId attemptId, StoredNode node) {
        this.context = context;
        this.driver = driver;
        this.attemptId = attemptId;
        this.node = node;
        if (!node.needsEmbedding()) {
            context.loop.schedule(EARLY_AUDIT_DELAY, this::auditEarly);
        }
    }

    StoredNode getNode() {
        return node;
    }

    Optional<AuditResponse> getResult() {
        return result;
    }

    Optional<Duration> findEndTime() {
        return endTime;
    }

    boolean isRunning() {
        return requested && result.isEmpty();
    }

    boolean isAwaited() {
        return isRunning() && (passedEarly || driver.isAnswerAwaited());
    }

    void cancelAudit() {
        cancelled = true;
    }

    /** Does nothing if an earlier root manifest has started the audit. The caller must check that one too. */
    void startAudit(String rootKey, BlobReference manifest) {
        if (requested || result.isPresent()) {
            return;
        }
        requested = true;
        driver.getLiveness().expectAnswer();
        driver.startProbes();
        if (passedEarly) {
            context.loop.schedule(context.waits.getProbeInterval(), this::checkManifest);
            context.loop.onCompletion(callAgent(rootKey, manifest), this::recordResult, failure -> checkManifest());
        } else {
            driver.callAgent(() -> callAgent(rootKey, manifest), this::recordResult);
        }
    }

    private void auditEarly() {
        if (!requested && !cancelled) {
            context.loop.onCompletion(
                    callAgent(node.reference().getKey(), node.reference()),
                    response -> {
                        if (response.getLostObjects().equals(UnusableObjects.getDefaultInstance())) {
                            passedEarly = !requested;
                        } else {
                            recordResult(response.toBuilder().clearLacksRoot().build());
                        }
                    },
                    failure -> context.loop.schedule(EARLY_AUDIT_DELAY, this::auditEarly));
        }
    }

    private void checkManifest() {
        if (result.isEmpty() && !cancelled) {
            context.loop.onCompletion(
                    context.findLostKeys(List.of(node.reference().getKey())),
                    lostKeys -> recordResult(AuditResponse.newBuilder()
                            .setLostObjects(UnusableObjects.newBuilder().addAllManifestKeys(lostKeys))
                            .build()),
                    failure -> {
                        Throwables.throwIfUnchecked(failure);
                        throw new IllegalStateException(failure);
                    });
        }
    }

    private void recordResult(AuditResponse response) {
        result = result.or(() -> Optional.of(response));
        endTime = endTime.or(() -> Optional.of(context.loop.getTime()));
    }

    private CompletableFuture<AuditResponse> callAgent(String rootKey, BlobReference manifest) {
        return context.dependencies
                .agents()
                .audit(
                        driver.getEndpoint(),
                        AuditRequest.newBuilder()
                                .setBackupId(context.id.value())
                                .setAttemptId(attemptId.value())
                                .setRootKey(rootKey)
                                .setManifest(manifest)
                                .build());
    }
}
