package io.schemafence.manager.continuous;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.LogPolicy;
import io.schemafence.repository.catalog.ManagerPolicy;
import io.schemafence.repository.catalog.Pins;
import io.schemafence.repository.catalog.PointEvents;
import io.schemafence.repository.catalog.PointSeries;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Decides when a series of recovery points opens and expires. A wrong clock can change the window's length, but no retained point's content. */
public final class SeriesRotation {
    private static final Duration MAX_POINT_INTERVAL = Duration.ofSeconds(30);
    private static final int MIN_POINT_COUNT = 10;

    /** The newest point's age reaches the distance between two points plus the duration of the second. */
    private static final Duration USUAL_POINT_DURATION = Duration.ofSeconds(2);

    /** A series lasts an hour at most unless points stop. Neither that nor a clock jump may count as a whole window. */
    private static final Duration MAX_SERIES_DURATION = Duration.ofHours(2);

    private SeriesRotation() {}

    /** Returns the time between two points, or empty if none is to be taken. */
    static Optional<Duration> findPointInterval(CatalogState state) {
        return findActivePolicy(state)
                .map(policy ->
                        Comparators.min(MAX_POINT_INTERVAL, policy.window().dividedBy(MIN_POINT_COUNT)));
    }

    /** Returns the time from the start of a point that took {@code duration} to the next, which will probably take as long. */
    static Duration computePointDistance(Duration interval, Duration duration) {
        return Comparators.max(
                interval.dividedBy(2),
                Comparators.min(interval, interval.plus(USUAL_POINT_DURATION).minus(duration)));
    }

    /**
     * Returns the opening of series {@code id}, unless the open one has pinned what a backup would pin now.
     *
     * @param hasFuturePoint whether the open series has a point from a faster clock, which would sort after the next point
     */
    static Optional<PointEvents.SeriesOpened> findOpening(CatalogState state, SessionId id, boolean hasFuturePoint) {
        return findActivePolicy(state)
                .map(state::listLoggedSelections)
                .map(selections -> new PointEvents.SeriesOpened(
                        id,
                        TableSelection.unite(selections),
                        new Pins(
                                Lists.transform(state.selectBaseBackups(selections), BackupEntry::id),
                                List.of(),
                                List.copyOf(state.sessions().open().keySet()))))
                .filter(opening -> hasFuturePoint
                        || state.findOpenSeries()
                                .filter(open -> open.selection().equals(opening.selection())
                                        && open.pins()
                                                .backups()
                                                .containsAll(opening.pins().backups())
                                        && open.pins()
                                                .sessions()
                                                .containsAll(opening.pins().sessions()))
                                .isEmpty());
    }

    /** Returns the series that ended at least a window before {@code newestPoint}, which must be in the open series. */
    static List<SessionId> selectOutsideWindow(CatalogState state, BackupId newestPoint) {
        return state.findSeriesOfPoint(newestPoint).filter(PointSeries::open).isPresent()
                ? selectSeriesBeforeWindow(state, newestPoint)
                : List.of();
    }

    /** Like {@link #selectOutsideWindow}, but series without points may follow that of {@code newestPoint}, as in a full store. */
    public static List<SessionId> selectSeriesBeforeWindow(CatalogState state, BackupId newestPoint) {
        Optional<Duration> window = findExpiryWindow(state);
        int seriesCount = Iterables.indexOf(state.pointSeries(), series -> newestPoint.isPointOf(series.id())) + 1;
        if (window.isEmpty()) {
            return List.of();
        }
        List<SessionId> ids = new ArrayList<>();
        Instant end = newestPoint.parseTime();
        Duration age = Duration.ZERO;
        for (PointSeries series : Lists.reverse(state.pointSeries().subList(0, seriesCount))) {
            if (age.compareTo(window.get()) > 0) {
                ids.add(series.id());
            }
            age = age.plus(Comparators.min(
                    MAX_SERIES_DURATION, Comparators.max(Duration.ZERO, Duration.between(series.openedAt(), end))));
            end = series.openedAt();
        }
        return ids;
    }

    /** Returns the retained window, or empty while nothing may expire. */
    static Optional<Duration> findExpiryWindow(CatalogState state) {
        return LogPolicies.findRetainedWindow(state.managerPolicies())
                .filter(window ->
                        !state.schedulePaused() && !state.managerPolicies().containsKey(ManagerPolicy.REPAIR_NAME));
    }

    private static Optional<LogPolicy> findActivePolicy(CatalogState state) {
        return LogPolicies.findPointPolicy(state.managerPolicies())
                .filter(policy ->
                        !state.schedulePaused() && !state.sessions().open().isEmpty());
    }
}
