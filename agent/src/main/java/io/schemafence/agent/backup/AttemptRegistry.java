package io.schemafence.agent.backup;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.EvictingQueue;
import io.grpc.Status;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.BackupId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * The current attempt of each backup. It refuses calls that arrive late, which saves work; the catalog alone decides what
 * is committed, so losing this state at a restart is safe. Thread-safe.
 */
final class AttemptRegistry {
    /** Each running attempt holds one partly filled pack. Recovery points are counted separately. */
    private static final int MAX_RUNNING_ATTEMPTS = 3;

    /** An attempt that no manager has named for this long is ended, which releases its pins. */
    private static final Duration ABANDONMENT_TIMEOUT = Duration.ofMinutes(5);

    private static final int MAX_ENDED_IDS = 256;

    private final AttemptContext context;
    private final Ticker ticker;
    private final Map<BackupId, CurrentAttempt> attempts = new HashMap<>();
    private final Queue<BackupId> endedBackups = EvictingQueue.create(MAX_ENDED_IDS);
    private final Queue<AttemptId> supersededAttempts = EvictingQueue.create(MAX_ENDED_IDS);

    AttemptRegistry(AttemptContext context, Ticker ticker) {
        this.ticker = ticker;
        this.context = context;
    }

    /** Returns the attempt of {@code request}, which it starts unless an earlier call did. */
    synchronized Attempt startAttempt(StartAttemptRequest request) {
        Attempt attempt = new Attempt(context, request);
        BackupId backupId = attempt.getBackupId();
        CurrentAttempt current = attempts.get(backupId);
        if (current != null && current.attempt().getId().equals(attempt.getId())) {
            return current.attempt();
        }
        if (endedBackups.contains(backupId)) {
            throw Status.ABORTED
                    .withDescription("backup " + backupId + " has ended")
                    .asRuntimeException();
        }
        if (supersededAttempts.contains(attempt.getId())
                || (current != null && request.getGeneration() < current.generation())) {
            throw Status.ABORTED
                    .withDescription("backup " + backupId + " has a newer attempt than " + attempt.getId())
                    .asRuntimeException();
        }
        if (attempts.values().stream()
                        .filter(other -> !other.equals(current)
                                && other.attempt().getBackupId().isPoint() == backupId.isPoint()
                                && other.attempt().isRunning())
                        .count()
                >= MAX_RUNNING_ATTEMPTS) {
            throw new AgentException(
                    AgentException.Kind.FAILED, MAX_RUNNING_ATTEMPTS + " other backups are uploading from this node");
        }
        context.governor().setCap(request.getMaxBytesPerSecond());
        if (current != null) {
            supersededAttempts.add(current.attempt().getId());
            current.attempt()
                    .end(Status.ABORTED
                            .withDescription("attempt " + attempt.getId() + " superseded it")
                            .asRuntimeException());
        }
        attempts.put(backupId, new CurrentAttempt(attempt, request.getGeneration(), Stopwatch.createStarted(ticker)));
        attempt.start();
        return attempt;
    }

    synchronized Attempt getAttempt(BackupId backupId, AttemptId attemptId) {
        CurrentAttempt current = attempts.get(backupId);
        if (current == null || !current.attempt().getId().equals(attemptId)) {
            throw Status.NOT_FOUND
                    .withDescription("the agent has no attempt " + attemptId + " of backup " + backupId)
                    .asRuntimeException();
        }
        current.sinceLastCall().reset().start();
        return current.attempt();
    }

    synchronized void endBackup(BackupId backupId) {
        endedBackups.add(backupId);
        CurrentAttempt current = attempts.remove(backupId);
        if (current != null) {
            current.attempt()
                    .end(Status.ABORTED.withDescription("the backup has ended").asRuntimeException());
            if (listAttempts().stream()
                            .noneMatch(other ->
                                    other.isRunning() && !other.getBackupId().isPoint())
                    && !backupId.isPoint()) {
                current.attempt().startRepacking();
            }
        }
    }

    /** Ends abandoned attempts and renews the others' leases. It must be called every few seconds. */
    void superviseAttempts() {
        endAbandonedAttempts();
        listAttempts().forEach(Attempt::superviseSnapshot);
    }

    private synchronized void endAbandonedAttempts() {
        for (CurrentAttempt current : List.copyOf(attempts.values())) {
            if (current.attempt().isPinning()) { // The manager is still waiting for StartAttempt.
                current.sinceLastCall().reset().start();
            } else if (current.sinceLastCall().elapsed().compareTo(ABANDONMENT_TIMEOUT) > 0) {
                attempts.remove(current.attempt().getBackupId());
                current.attempt()
                        .end(Status.ABORTED
                                .withDescription(
                                        "no manager has called for " + ABANDONMENT_TIMEOUT.toMinutes() + " minutes")
                                .asRuntimeException());
            }
        }
    }

    synchronized List<Attempt> listAttempts() {
        return attempts.values().stream().map(CurrentAttempt::attempt).toList();
    }

    private record CurrentAttempt(Attempt attempt, long generation, Stopwatch sinceLastCall) {}
}
