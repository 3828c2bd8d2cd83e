package io.schemafence.plugin.base;

import com.google.common.collect.Comparators;
import io.schemafence.protocol.format.TableBase;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Limits the age of a base that precedes a crash. It or its log can hold a write that the node has lost, and of which the node
 * therefore never learns that the other replicas have deleted it and purged the tombstone.
 */
final class CrashedBases {
    /** A lost write can precede the base by the time for which the commit log was not synced, and clocks differ. */
    private static final Duration EXPIRY_MARGIN = Duration.ofMinutes(4);

    private static final Duration MAX_RENEWAL_DELAY = Duration.ofDays(1);

    private CrashedBases() {}

    static boolean isExpired(int gcGraceSeconds, TableBase base, Duration baseAge, OptionalLong crashNanos) {
        return precedesCrash(base, crashNanos)
                && baseAge.compareTo(Duration.ofSeconds(gcGraceSeconds).minus(EXPIRY_MARGIN)) > 0;
    }

    /** Returns {@code renewalAge}, or a lower age that leaves time for a renewal before the base {@link #isExpired}. */
    static Duration limitRenewalAge(Duration renewalAge, int gcGraceSeconds, TableBase base, OptionalLong crashNanos) {
        if (!precedesCrash(base, crashNanos)) {
            return renewalAge;
        }
        Duration ageAtCrash = Duration.ofNanos(crashNanos.getAsLong() - base.getPinnedAtNanos());
        Duration maxAge = Duration.ofSeconds(gcGraceSeconds).minus(EXPIRY_MARGIN);
        return Comparators.min(
                renewalAge,
                Comparators.min(
                        ageAtCrash.plus(MAX_RENEWAL_DELAY),
                        maxAge.multipliedBy(3).dividedBy(4)));
    }

    private static boolean precedesCrash(TableBase base, OptionalLong crashNanos) {
        return crashNanos.isPresent() && crashNanos.getAsLong() - base.getPinnedAtNanos() > 0;
    }
}
