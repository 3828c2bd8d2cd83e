package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import java.time.Instant;

/** The writer of consecutive recovery points. They have no catalog records, and reference only what the series has written or pinned.
 *
 * @param open whether points may be added, which holds for at most the newest series
 * @param held whether the series is protected from expiry
 */
public record PointSeries(
        SessionId id, Instant openedAt, TableSelection selection, Pins pins, boolean open, boolean held) {
    /** Returns whether a repair has removed the pins, so that it is unknown what the points reference. Any other series pins a session. */
    public boolean hasLostPins() {
        return pins.equals(Pins.NONE);
    }

    PointSeries withOpen(boolean isOpen) {
        return new PointSeries(id, openedAt, selection, pins, isOpen, held);
    }

    PointSeries withHeld(boolean isHeld) {
        return new PointSeries(id, openedAt, selection, pins, open, isHeld);
    }
}
