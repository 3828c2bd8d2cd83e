package io.schemafence.plugin.base;

import io.schemafence.protocol.log.FallbackCause;
import io.schemafence.protocol.log.SealedTable;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.cassandra.io.sstable.format.SSTableReader;

/** A period in which no event has invalidated the bases of one table. Thread-safe. */
final class Generation {
    private final long randomValue;
    private final AddedSstables additions = new AddedSstables();

    /** A base of an earlier plugin instance may lack this many of its additions, since this one's first addition has them again. */
    private volatile long rejoinedCount;

    private volatile boolean mayHaveUnloggedStream;
    private volatile boolean hasViews;
    private volatile boolean hasViewStream;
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
        if (!sealed.hasGeneration()) {
            return createFirst();
        }
        Generation resumed = new Generation(sealed.getGeneration(), false);
        resumed.rejoinedCount = sealed.getUnstoredAdditionCount();
        return resumed;
    }

    /** The result has no generation if that can have no base yet. */
    SealedTable.Builder sealGeneration(Function<SSTableReader, String> getName) {
        SealedTable.Builder sealed = SealedTable.newBuilder();
        if (!mayHaveUnloggedStream) {
            AddedSstables.Backlog backlog = additions.findBacklog();
            sealed.setGeneration(randomValue
                            + backlog.storedCount()
                            + backlog.extension().additionCount())
                    .setUnstoredAdditionCount(
                            backlog.extension().additionCount() + (backlog.storedCount() == 0 ? rejoinedCount : 0))
                    .addAllUnstoredSstables(
                            backlog.extension().sstables().stream().map(getName).toList());
        }
        return sealed;
    }

    /**
     * Returns how many of this generation's additions a base has, which the caller must check against their count.
     *
     * @param offset the base's generation minus {@link #computeValue}
     * @param isOwnBase whether this plugin instance has described the base. After a rollback, another one has counted other additions
     */
    Optional<Long> countAdditions(long offset, boolean isOwnBase) {
        return isOwnBase
                ? Optional.of(offset)
                : Optional.of(0L).filter(none -> offset <= 0 && offset >= -rejoinedCount);
    }

    Generation createNext() {
        Generation next = new Generation(mayHaveUnloggedStream);
        next.hasViewStream = hasViewStream;
        return next;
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
