package io.schemafence.plugin.base;

import io.schemafence.protocol.log.FallbackCause;
import io.schemafence.protocol.log.SealedTable;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A period in which no event has invalidated the bases of one table. Thread-safe. */
final class Generation {
    private final long randomValue;
    private final AddedSstables additions = new AddedSstables();
    private volatile boolean mayHaveUnloggedStream;
    private volatile boolean hasViews;
    private volatile boolean hasViewStream;
    private volatile OptionalLong cleanupNanos = OptionalLong.empty();
    private volatile long cleanupMillis;
    private volatile boolean ended;

    private Generation(boolean mayHaveUnloggedStream) {
        this(ThreadLocalRandom.current().nextLong(), mayHaveUnloggedStream);
    }

    private Generation(long randomValue, boolean mayHaveUnloggedStream) {
        this.randomValue = randomValue;
        this.mayHaveUnloggedStream = mayHaveUnloggedStream;
    }

    /** Returns the generation of a table whose past is unknown, or whose eligibility or views have changed. */
    static Generation createFirst() {
        return new Generation(true);
    }

    static Generation resumeGeneration(SealedTable sealed) {
        Generation generation = new Generation(sealed.getGeneration(), false);
        if (sealed.hasCleanupMillis()) {
            long ageMillis = Math.max(0, System.currentTimeMillis() - sealed.getCleanupMillis());
            generation.cleanupNanos = OptionalLong.of(System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis));
            generation.cleanupMillis = sealed.getCleanupMillis();
        }
        return generation;
    }

    /** Returns empty if the generation can have no base yet. Only the bases that have every addition stay valid. */
    Optional<SealedTable.Builder> sealGeneration() {
        SealedTable.Builder sealed = SealedTable.newBuilder().setGeneration(randomValue + additions.getCount());
        if (hasCleanup()) {
            sealed.setCleanupMillis(cleanupMillis);
        }
        return mayHaveUnloggedStream ? Optional.empty() : Optional.of(sealed);
    }

    Generation createNext() {
        Generation next = new Generation(mayHaveUnloggedStream);
        next.hasViewStream = hasViewStream;
        return next;
    }

    void recordCleanup() {
        cleanupMillis = System.currentTimeMillis();
        cleanupNanos = OptionalLong.of(System.nanoTime());
    }

    boolean hasCleanup() {
        return cleanupNanos.isPresent();
    }

    /** {@code startNanos} is a value of {@link System#nanoTime}. */
    boolean hasCleanupSince(long startNanos) {
        OptionalLong nanos = cleanupNanos;
        return nanos.isPresent() && nanos.getAsLong() - startNanos >= 0;
    }

    void recordViews() {
        hasViews = true;
    }

    /** Notes the start of a stream that applies its rows without the log if the table has views at its end. */
    void recordViewStream() {
        hasViewStream = true;
    }

    boolean hasUnloggedStream() {
        return hasViews && hasViewStream;
    }

    /** Must be called whenever this ceases to be the generation of its table. */
    void end() {
        ended = true;
    }

    boolean hasEnded() {
        return ended;
    }

    AddedSstables getAdditions() {
        return additions;
    }

    /** Returns the {@code TableBase.generation} of a base without additions, which differs between logs. Each addition adds 1. */
    long computeValue(String logId) {
        return randomValue + logId.hashCode();
    }

    /**
     * Returns why a stream that began before this generation may still bypass the log.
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
