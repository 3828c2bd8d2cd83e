package io.schemafence.repository.catalog;

import com.google.common.collect.Lists;

/** Validates and applies the records of series of recovery points. */
final class PointRules {
    private PointRules() {}

    static void validateOpen(CatalogState state, PointEvents.SeriesOpened event) {
        SessionRules.validateOpen(state, new SessionEvents.SessionOpened(event.id(), event.pins()));
        if (state.pointSeries().stream()
                .anyMatch(series -> series.id().getToken().equals(event.id().getToken()))) {
            throw new CatalogRefusalException(Refusal.DUPLICATE_ID, "Another series has the token of " + event.id());
        }
    }

    static void applyOpen(Transition next, PointEvents.SeriesOpened event) {
        closeSeries(next);
        next.pointSeries.add(
                new PointSeries(event.id(), next.header.time(), event.selection(), event.pins(), true, false));
    }

    static void validateExpiry(CatalogState state, PointEvents.SeriesExpired event) {
        if (!Lists.transform(state.listUnprotectedSeries(), PointSeries::id).containsAll(event.ids())) {
            throw new CatalogRefusalException(
                    Refusal.HELD, "One of the series " + event.ids() + " is unknown, held or being restored");
        }
    }

    /** Cleanup treats an expired series as a closed session. */
    static void applyExpiry(Transition next, PointEvents.SeriesExpired event) {
        for (PointSeries series : next.before.pointSeries()) {
            if (event.ids().contains(series.id())) {
                next.pointSeries.remove(series);
                series.pins().backups().forEach(next::releasePin);
                next.sessions = next.sessions.closeSession(series.id(), next.header.position());
            }
        }
    }

    static void closeSeries(Transition next) {
        next.pointSeries.replaceAll(series -> series.withOpen(false));
    }

    /** A hold applies to the points that exist, so it closes the open series. */
    static void applyHold(Transition next, boolean held) {
        next.pointSeries.replaceAll(series -> series.withHeld(held).withOpen(series.open() && !held));
    }
}
