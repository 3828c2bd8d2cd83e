package io.schemafence.agent.base;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.FallbackCause;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Decides when a valid base is renewed. Times are those of the node's monotonic clock. */
final class RefreshPolicy {
    static final long MIN_LARGE_LOG_BYTES = 64 << 20;

    /** Each refresh takes a snapshot and writes a segment, so tables are renewed in this many groups for each maximum age. */
    private static final int SLOT_COUNT = 12;

    /** A base that could not be renewed, as during a pause, is discarded at this multiple of the maximum age. */
    private static final int EXPIRY_FACTOR = 24;

    /** Bounds the retained runs at any maximum age. */
    private static final Duration MAX_EXPIRY_AGE = Duration.ofDays(2);

    /** An upload is paced to end within this fraction of the maximum age, and within {@link #MAX_UPLOAD_TIMEOUT}. */
    private static final int TIMEOUT_DIVISOR = 4;

    private static final Duration MAX_UPLOAD_TIMEOUT = Duration.ofMinutes(15);

    /** Half of the lowest gc_grace_seconds or TTL for which a base is renewed early. */
    private static final Duration EXPIRING_UPLOAD_TIMEOUT = Duration.ofMinutes(5);

    /** Recovery points omit a table without a base while much of it is unstored. */
    private static final Duration INELIGIBLE_UPLOAD_TIMEOUT = Duration.ofMinutes(1);

    /** Two seconds at the highest rate that a deadline can demand. */
    private static final long MAX_POINT_BYTES = 256 << 20;

    private static final int POINT_UPLOAD_SECONDS = 2;

    private static final Duration MAX_BACKOFF = Duration.ofMinutes(5);

    /** The agent's heap and the time of a cut grow with the entries. This is about the SSTable count of a large node. */
    static final int MAX_ADDED_SSTABLE_COUNT = 50_000;

    private RefreshPolicy() {}

    /**
     * Returns whether the table's slot has begun since {@code base} was pinned, and the base has half of {@code maxAge}.
     * A slot recurs every {@code maxAge}. Idle tables are renewed too, or their bases would retain every run.
     */
    static boolean isOld(TableId tableId, TableBase base, long nowNanos, Duration maxAge) {
        long periodNanos = maxAge.toNanos();
        // The generation is random, so the replicas of a table have different slots. Additions change its low bits.
        long phaseNanos = periodNanos
                / SLOT_COUNT
                * Math.floorMod(tableId.hashCode() + (base.getGeneration() >> Integer.SIZE), SLOT_COUNT);
        long untilSlotNanos = periodNanos - Math.floorMod(base.getPinnedAtNanos() - phaseNanos, periodNanos);
        return nowNanos - base.getPinnedAtNanos() >= Math.max(untilSlotNanos, periodNanos / 2);
    }

    static boolean isExpired(TableBase base, long nowNanos, Duration maxAge) {
        return nowNanos - base.getPinnedAtNanos()
                >= Comparators.min(maxAge.multipliedBy(EXPIRY_FACTOR), MAX_EXPIRY_AGE)
                        .toNanos();
    }

    /** Returns the time within which all due tables are to be stored. No cut depends on a renewal, so that can take its whole slot. */
    static Duration computeUploadTimeout(RefreshKind kind, Duration maxAge) {
        Duration timeout = Comparators.min(maxAge.dividedBy(TIMEOUT_DIVISOR), MAX_UPLOAD_TIMEOUT);
        return switch (kind) {
            case BASE_RENEWAL -> Comparators.max(timeout, maxAge.dividedBy(SLOT_COUNT));
            case EXPIRING_BASES -> Comparators.min(timeout, EXPIRING_UPLOAD_TIMEOUT);
            case INELIGIBLE_TABLES -> Comparators.min(timeout, INELIGIBLE_UPLOAD_TIMEOUT);
            case MISSING_BASES, ADDED_SSTABLES -> timeout;
        };
    }

    /** Returns how many bytes of snapshots a recovery point may upload under the operator's cap, which is 0 if there is none. */
    static long computePointBytes(long maxBytesPerSecond) {
        return maxBytesPerSecond == 0
                ? MAX_POINT_BYTES
                : Math.min(MAX_POINT_BYTES / POINT_UPLOAD_SECONDS, maxBytesPerSecond) * POINT_UPLOAD_SECONDS;
    }

    /** Returns the longest delay for a table that needs a new base again and again. */
    static Duration computeMaxBackoff(Duration maxAge) {
        return Comparators.min(maxAge.dividedBy(SLOT_COUNT), MAX_BACKOFF);
    }

    /** Returns whether applying the log would be a large part of a restore. */
    static boolean isLogLarge(long logBytes, long baseBytes) {
        return logBytes > Math.max(MIN_LARGE_LOG_BYTES, baseBytes / 4);
    }

    /**
     * If {@code bases} have more than {@link #MAX_ADDED_SSTABLE_COUNT} added SSTables, returns the tables whose renewals
     * leave half of that. Those with the fewest bytes for each added SSTable come first.
     */
    static Set<TableId> selectFragmentedTables(Map<TableId, TableBase> bases, ToLongFunction<TableId> baseBytes) {
        long addedCount = bases.values().stream()
                .mapToLong(TableBase::getAddedSstableCount)
                .sum();
        if (addedCount <= MAX_ADDED_SSTABLE_COUNT) {
            return Set.of();
        }
        Map<TableId, Double> costs = Maps.toMap(
                bases.keySet(),
                tableId -> (baseBytes.applyAsLong(tableId) + 1.0)
                        / requireNonNull(bases.get(tableId)).getAddedSstableCount());
        Iterator<Map.Entry<TableId, TableBase>> candidates = bases.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(Comparator.comparing(costs::get)))
                .iterator();
        Set<TableId> selected = new HashSet<>();
        while (addedCount > MAX_ADDED_SSTABLE_COUNT / 2) {
            Map.Entry<TableId, TableBase> candidate = candidates.next();
            selected.add(candidate.getKey());
            addedCount -= candidate.getValue().getAddedSstableCount();
        }
        return selected;
    }

    /** Returns whether a snapshot of a table that falls back for {@code cause} yields a base. */
    static boolean isEligible(FallbackCause cause) {
        return cause == FallbackCause.FALLBACK_CAUSE_NO_BASE
                || cause == FallbackCause.FALLBACK_CAUSE_LOG_GAP
                || cause == FallbackCause.FALLBACK_CAUSE_GENERATION_CHANGED;
    }
}
