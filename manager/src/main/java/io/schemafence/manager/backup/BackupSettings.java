package io.schemafence.manager.backup;

import io.schemafence.protocol.input.InvalidInputException;
import java.time.Duration;

/**
 * How long a backup waits, and what it requires.
 *
 * @param deadline the time after its start at which a backup stops waiting for slow nodes, provided that coverage holds
 *     without them; agents pace their uploads by it
 * @param unreachableNodeTimeout how long a node that does not answer is waited for; three times as long if coverage
 *     does not hold without it
 * @param barrierTimeout how long the barrier is retried before the backup becomes data-only; it is also retried for as
 *     long as uploads run
 * @param requireAllReplicas whether coverage {@code quorum} makes a backup incomplete. It protects writes acknowledged
 *     at {@code ONE}; turn it on if clients write at that level. It is off because one dead node would otherwise cost
 *     every backup (journal/coverage.md)
 */
public record BackupSettings(
        Duration deadline, Duration unreachableNodeTimeout, Duration barrierTimeout, boolean requireAllReplicas) {
    public static final BackupSettings DEFAULT =
            new BackupSettings(Duration.ofMinutes(30), Duration.ofSeconds(10), Duration.ofMinutes(1), false);

    public BackupSettings {
        requirePositive("deadline", deadline);
        requirePositive("unreachable_node_timeout", unreachableNodeTimeout);
        requirePositive("barrier_timeout", barrierTimeout);
    }

    private static void requirePositive(String field, Duration value) {
        if (value.isNegative() || value.isZero()) {
            throw new InvalidInputException(field + " must be positive, but is " + value);
        }
    }
}
