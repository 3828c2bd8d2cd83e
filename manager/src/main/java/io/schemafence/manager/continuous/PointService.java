package io.schemafence.manager.continuous;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogEvent;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.PointEvents;
import io.schemafence.repository.catalog.PointSeries;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.catalog.SeriesUsage;
import io.schemafence.store.ObjectStore;
import java.time.Clock;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Takes and expires recovery points. Every manager of the owner runs one, and stands by while another's points appear. Two that take points at once only duplicate work. For one thread only. */
public final class PointService {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int STANDBY_POLLS_PER_INTERVAL = 10;

    /** Takes and publishes one point, or throws. */
    @FunctionalInterface
    public interface PointTaker {
        void takePoint(CatalogState state, BackupId id) throws InterruptedException;
    }

    private final Catalog catalog;
    private final ObjectStore store;
    private final RecoveryPoints points;
    private final PublishedPoints publishedPoints;
    private final PointTaker taker;
    private final String managerId;
    private final Clock clock;
    private final Supplier<Duration> monotonicClock;
    private final RandomGenerator random;
    private final Set<BackupId> knownIds = new HashSet<>();
    private Optional<Duration> dueTime = Optional.empty();
    private Duration lastPollTime = Duration.ZERO;
    private Optional<BackupId> lastOwnId = Optional.empty();

    public PointService(
            Catalog catalog,
            ObjectStore store,
            PointTaker taker,
            String managerId,
            Clock clock,
            Supplier<Duration> monotonicClock,
            RandomGenerator random) {
        this.catalog = catalog;
        this.store = store;
        points = new RecoveryPoints(store);
        publishedPoints = new PublishedPoints(store, catalog, managerId);
        this.taker = taker;
        this.managerId = managerId;
        this.clock = clock;
        this.monotonicClock = monotonicClock;
        this.random = random;
    }

    /** Does what is due, and returns the delay after which to call this again. A failed point is thrown, and remains due. */
    public Duration takeDuePoint() throws InterruptedException {
        expireSeries(state -> hasZeroWindow(state) ? Lists.transform(state.pointSeries(), PointSeries::id) : List.of());
        Optional<Duration> interval = SeriesRotation.findPointInterval(catalog.getCachedState());
        if (interval.isEmpty()) {
            return POLL_INTERVAL;
        }
        Duration pollInterval = interval.get().dividedBy(STANDBY_POLLS_PER_INTERVAL);
        boolean hasForeignPoint = pollForeignPoints();
        Duration time = monotonicClock.get();
        Duration previousPollTime = lastPollTime;
        lastPollTime = time;
        // A manager that has just started cannot tell how old the existing points are.
        if (hasForeignPoint && dueTime.isPresent()) {
            // The random part keeps two managers that have seen each other's points from resuming together.
            dueTime = Optional.of(Comparators.max(previousPollTime, time.minus(pollInterval))
                    .plus(interval.get())
                    .plus(pollInterval)
                    .plusMillis(random.nextLong(pollInterval.toMillis())));
        }
        dueTime = dueTime.or(() -> Optional.of(time));
        if (time.compareTo(dueTime.orElseThrow()) >= 0) {
            Optional<BackupId> id = takePoint();
            dueTime = Optional.of(time.plus(SeriesRotation.computePointDistance(
                    interval.get(), monotonicClock.get().minus(time))));
            id.ifPresent(newest -> expireSeries(
                    state -> points.excludeBaselines(state, SeriesRotation.selectOutsideWindow(state, newest))));
        }
        return Comparators.min(
                pollInterval,
                Comparators.max(Duration.ZERO, dueTime.orElseThrow().minus(monotonicClock.get())));
    }

    /** Returns whether the open series has an unseen point that sorts after this manager's last. So of two simultaneous managers, one goes on. */
    private boolean pollForeignPoints() {
        List<BackupId> ids = publishedPoints.pollOpenSeries();
        knownIds.retainAll(Set.copyOf(ids));
        boolean hasLaterPoint = ids.stream()
                .anyMatch(id -> !knownIds.contains(id)
                        && lastOwnId.filter(ownId -> ownId.compareTo(id) > 0).isEmpty());
        knownIds.addAll(ids);
        return hasLaterPoint;
    }

    private Optional<BackupId> takePoint() throws InterruptedException {
        SessionId newSeriesId = SessionId.generate(clock.instant(), random);
        boolean hasFuturePoint = knownIds.stream().anyMatch(id -> id.parseTime().isAfter(clock.instant()));
        CatalogState state = catalog.appendIfPresent(
                managerId,
                current -> SeriesRotation.findOpening(current, newSeriesId, hasFuturePoint)
                        .map(CatalogEvent.class::cast));
        Optional<PointSeries> series =
                SeriesRotation.findPointInterval(state).flatMap(interval -> state.findOpenSeries());
        if (series.isEmpty()) {
            return Optional.empty();
        }
        catalog.checkOwner(state);
        if (series.get().id().equals(newSeriesId)) {
            expireEmptyPredecessor(state);
        }
        BackupId id = BackupId.generatePoint(series.get().id(), clock.instant(), random);
        knownIds.add(id);
        taker.takePoint(state, id);
        publishedPoints.addPoint(id);
        lastOwnId = Optional.of(id);
        return Optional.of(id);
    }

    /** While points fail, the window does not advance, and each series would pin another hour of log. */
    private void expireEmptyPredecessor(CatalogState state) {
        List<SessionId> emptyIds = Lists.reverse(state.pointSeries()).stream()
                .skip(1)
                .limit(1)
                .filter(series ->
                        points.listPoints(series).isEmpty() && SeriesUsage.EMPTY.claimSeries(store, series.id()))
                .map(PointSeries::id)
                .toList();
        expireSeries(current -> emptyIds);
    }

    /** The operator has then given up all points, including the source of a failed restore. */
    private static boolean hasZeroWindow(CatalogState state) {
        return SeriesRotation.findExpiryWindow(state).filter(Duration::isZero).isPresent();
    }

    private void expireSeries(Function<CatalogState, List<SessionId>> selector) {
        Function<CatalogState, Optional<CatalogEvent>> eventFactory = state -> Optional.of(
                        (hasZeroWindow(state) ? state.listUnprotectedSeries() : state.listExpirableSeries())
                                .stream()
                                        .map(PointSeries::id)
                                        .filter(Set.copyOf(selector.apply(state))::contains)
                                        .toList())
                .filter(ids -> !ids.isEmpty())
                .map(PointEvents.SeriesExpired::new);
        if (eventFactory.apply(catalog.getCachedState()).isPresent()) {
            catalog.appendIfPresent(managerId, eventFactory);
        }
    }
}
