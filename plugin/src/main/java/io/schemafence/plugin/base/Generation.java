package io.schemafence.plugin.base;

import io.schemafence.protocol.log.FallbackCause;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/** A period in which no event has invalidated the bases of one table. Thread-safe. */
final class Generation {
    private final long randomValue = ThreadLocalRandom.current().nextLong();
    private final AddedSstables additions = AddedSstables.createEmpty();
    private volatile boolean mayHaveUnloggedStream;

    private Generation(boolean mayHaveUnloggedStream) {
        this.mayHaveUnloggedStream = mayHaveUnloggedStream;
    }

    /** Returns the generation of a table whose past is unknown, or whose eligibility has changed. */
    static Generation createFirst() {
        return new Generation(true);
    }

    Generation createNext() {
        return new Generation(mayHaveUnloggedStream);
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
    Optional<FallbackCause> findIneligibility(BooleanSupplier hasIncomingStream) {
        if (mayHaveUnloggedStream) {
            if (hasIncomingStream.getAsBoolean()) {
                return Optional.of(FallbackCause.FALLBACK_CAUSE_OPEN_STREAM);
            }
            mayHaveUnloggedStream = false;
        }
        return Optional.empty();
    }
}
