package io.schemafence.testkit.bench;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;

import java.time.Duration;

/** A pause of length {@code window} at each multiple of {@code cycle}, on which machines agree through their clocks. */
public record PauseSchedule(Duration cycle, Duration window) implements ServicePause {
    public PauseSchedule {
        checkInput(
                window.toSeconds() > 0 && cycle.compareTo(window.multipliedBy(2)) > 0,
                "--cycle-seconds must exceed twice a positive --window-seconds, but they are %s and %s",
                cycle.toSeconds(),
                window.toSeconds());
    }

    @Override
    public void awaitStart() {
        WallClock.awaitNextPeriod(cycle, Duration.ZERO);
    }

    @Override
    public void awaitEnd() {
        WallClock.awaitNextPeriod(cycle, window);
    }
}
