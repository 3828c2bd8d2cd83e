package io.schemafence.manager.continuous;

import com.google.common.collect.Comparators;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.repository.catalog.CatalogState;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Decides when upload sessions open and close. A cut checks every object against its own pins, so a wrong decision or a
 * wrong clock costs an upload, and never a backup.
 */
final class SessionRotation {
    /** More than a week of hourly sessions. It bounds the catalog's state while no backup is taken. */
    static final int MAX_OPEN_COUNT = 200;

    private static final Duration MAX_INTERVAL = Duration.ofHours(1);

    private SessionRotation() {}

    /**
     * Returns whether to open a session. A running backup has not pinned it, and so could not use the log in it.
     *
     * @param observedAge how long this manager has known the newest session, which counts if its opener's clock was ahead
     */
    static boolean isOpeningDue(CatalogState state, Instant now, Duration observedAge) {
        Optional<Duration> interval = findInterval(state);
        boolean ownerHasBackup = !state.reuse().memberSince().isEmpty();
        if (interval.isEmpty() || !ownerHasBackup || !state.reuse().pins().isEmpty()) {
            return false;
        }
        return state.sessions()
                .findNewest()
                .map(newest -> Comparators.max(observedAge, Duration.between(newest.getTime(), now)))
                .map(age -> !state.schedulePaused() && age.compareTo(interval.get()) >= 0)
                .orElse(true);
    }

    /** Returns an ID that sorts after those of the open sessions. */
    static SessionId generateSessionId(CatalogState state, Instant now, RandomGenerator random) {
        Instant earliest = state.sessions()
                .findNewest()
                .map(newest -> newest.getTime().plusSeconds(1))
                .orElse(now);
        return SessionId.generate(Comparators.max(now, earliest), random);
    }

    /** Returns the open sessions to close at the monotonic {@code time}, given the log of every member. */
    static List<SessionId> selectClosable(CatalogState state, Collection<NodeLog> nodes, Duration time) {
        List<SessionId> open = List.copyOf(state.sessions().open().keySet());
        return findInterval(state)
                .map(interval -> IntStream.range(0, open.size() - 1)
                        .filter(index -> index < open.size() - MAX_OPEN_COUNT
                                || nodes.stream()
                                        .noneMatch(node -> node.mayNeedSession(open.get(index), time, interval)))
                        .mapToObj(open::get)
                        .toList())
                .orElse(open);
    }

    private static Optional<Duration> findInterval(CatalogState state) {
        return LogPolicies.combinePolicies(state.managerPolicies())
                .map(policy -> Comparators.min(policy.baseAge(), MAX_INTERVAL));
    }
}
