package io.schemafence.plugin.base;

import io.schemafence.protocol.log.FallbackCause;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/** A period in which no event has invalidated the bases of one table. Thread-safe. */
final class Generation {
    /** A write decides whether it is logged before it enters Keyspace.writeOrder, so no barrier can wait for it. */
    static final Duration ELIGIBILITY_DELAY = Duration.ofSeconds(5);

    private final long randomValue = ThreadLocalRandom.current().nextLong();
    private final AddedSstables additions = AddedSstables.createEmpty();
    private final Optional<Ineligibility> lastIneligibility;
    private volatile boolean mayHaveUnloggedStream;

    private record Ineligibility(FallbackCause cause, long observedAtNanos) {}

    private Generation(Optional<Ineligibility> lastIneligibility, boolean mayHaveUnloggedStream) {
        this.lastIneligibility = lastIneligibility;
        this.mayHaveUnloggedStream = mayHaveUnloggedStream;
    }

    /** Returns the generation of a table whose past is unknown. */
    static Generation createFirst() {
        return new Generation(Optional.empty(), true);
    }

    Generation createNext() {
        return new Generation(lastIneligibility, mayHaveUnloggedStream);
    }

    /** Returns the generation of a table that became, or ceased to be, ineligible for {@code cause} at {@code nowNanos}. */
    static Generation createAfterEligibilityChange(FallbackCause cause, long nowNanos) {
        return new Generation(Optional.of(new Ineligibility(cause, nowNanos)), true);
    }

    AddedSstables getAdditions() {
        return additions;
    }

    /** Returns the {@code TableBase.generation} of a base without additions, which differs between logs. Each addition adds 1. */
    long computeValue(String logId) {
        return randomValue + logId.hashCode();
    }

    /**
     * Returns why writes that began while the table was ineligible may still bypass the log.
     *
     * @param hasIncomingStream reads the streams after the caller has found the table's definition eligible
     */
    Optional<FallbackCause> findIneligibility(long nowNanos, BooleanSupplier hasIncomingStream) {
        if (mayHaveUnloggedStream) {
            if (hasIncomingStream.getAsBoolean()) {
                return Optional.of(FallbackCause.FALLBACK_CAUSE_OPEN_STREAM);
            }
            mayHaveUnloggedStream = false;
        }
        return lastIneligibility
                .filter(last -> nowNanos - last.observedAtNanos() < ELIGIBILITY_DELAY.toNanos())
                .map(Ineligibility::cause);
    }
}
