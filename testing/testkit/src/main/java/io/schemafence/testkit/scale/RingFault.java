package io.schemafence.testkit.scale;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;

import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.testkit.bench.WallClock;
import io.schemafence.testkit.process.ManagedProcess;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/** A fault of the processes on one machine of a ring. */
public enum RingFault {
    KILL_MANAGER,
    KILL_AGENT,
    KILL_NODE,
    PAUSE_NODE,
    RESTART_NODE,
    REPAIR;

    /** Injects the fault at {@code time}. A paused node resumes after {@code pauseDuration}; a killed process stays down. */
    public void injectFault(Ring ring, String machine, Instant time, Duration pauseDuration) {
        List<? extends ManagedProcess> processes = switch (this) {
            case KILL_MANAGER -> List.of(ring.describeManager(machine));
            case KILL_AGENT -> ring.listAgents(machine);
            case KILL_NODE, PAUSE_NODE, RESTART_NODE, REPAIR -> ring.listNodes(machine);
        };
        processes.forEach(process -> checkInput(process.isRunning(), "%s is not running", process));
        checkInput(time.isAfter(Instant.now()), "--unix-millis must be in the future, but is %s", time);
        WallClock.sleepUntil(time);
        switch (this) {
            case KILL_MANAGER, KILL_AGENT, KILL_NODE -> processes.forEach(ManagedProcess::kill);
            case PAUSE_NODE -> {
                processes.forEach(ManagedProcess::pause);
                Uninterruptibles.sleepUninterruptibly(pauseDuration);
                processes.forEach(ManagedProcess::resume);
            }
            case RESTART_NODE -> {
                processes.forEach(ManagedProcess::stop);
                processes.forEach(ManagedProcess::start);
            }
            case REPAIR ->
                ring.listNodes(machine)
                        .forEach(node -> node.runNodetool("repair", "--full").requireSuccess());
        }
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
