package io.schemafence.manager.continuous;

import io.schemafence.protocol.id.SessionId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ManagerPolicy;
import io.schemafence.repository.catalog.Pins;
import io.schemafence.repository.catalog.SessionEvents;
import java.time.Clock;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Appends the records that {@link SessionRotation} calls for. Every manager of the owner runs one. */
public final class SessionService {
    private final Catalog catalog;
    private final Function<CatalogState, Map<String, ManagerPolicy>> policyReader;
    private final String managerId;
    private final Clock clock;
    private final Supplier<Duration> monotonicClock;
    private final RandomGenerator random;
    private Optional<SessionId> newestSession = Optional.empty();
    private Duration newestSessionTime;

    /** Creates a service whose {@code policyReader} adds the running managers that have not published a policy yet. */
    public SessionService(
            Catalog catalog,
            Function<CatalogState, Map<String, ManagerPolicy>> policyReader,
            String managerId,
            Clock clock,
            Supplier<Duration> monotonicClock,
            RandomGenerator random) {
        this.catalog = catalog;
        this.policyReader = policyReader;
        this.managerId = managerId;
        this.clock = clock;
        this.monotonicClock = monotonicClock;
        this.random = random;
        newestSessionTime = monotonicClock.get();
    }

    /** Opens and closes what is due. {@code nodes} has the log of every member, or is empty if the members are unknown. */
    public void rotateSessions(Collection<NodeLog> nodes) {
        // Closing comes first: it frees space, and a full store refuses the opening.
        for (SessionId id : selectClosable(catalog.getCachedState(), nodes)) {
            catalog.appendIfPresent(
                    managerId,
                    state -> Optional.of(id)
                            .filter(selectClosable(state, nodes)::contains)
                            .map(SessionEvents.SessionClosed::new));
        }
        if (isOpeningDue(catalog.getCachedState())) {
            catalog.appendIfPresent(
                    managerId,
                    state -> Optional.of(state)
                            .filter(this::isOpeningDue)
                            .map(due -> new SessionEvents.SessionOpened(
                                    SessionRotation.generateSessionId(due, clock.instant(), random), Pins.NONE)));
        }
    }

    private List<SessionId> selectClosable(CatalogState state, Collection<NodeLog> nodes) {
        return nodes.isEmpty() ? List.of() : SessionRotation.selectClosable(state, nodes, monotonicClock.get());
    }

    private boolean isOpeningDue(CatalogState state) {
        if (!newestSession.equals(state.sessions().findNewest())) {
            newestSession = state.sessions().findNewest();
            newestSessionTime = monotonicClock.get();
        }
        // The first session waits for every running manager, whose schedules may exclude tables.
        return SessionRotation.isOpeningDue(
                        state, clock.instant(), monotonicClock.get().minus(newestSessionTime))
                && (newestSession.isPresent()
                        || LogPolicies.combinePolicies(policyReader.apply(state))
                                .isPresent());
    }
}
