package io.schemafence.manager.continuous;

import com.google.common.base.Throwables;
import io.schemafence.manager.cluster.AgentClient;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.log.ConfigureLogResponse;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls {@code ConfigureLog} on one agent, one call at a time, and keeps the outcome. Thread-safe. */
final class LogClient {
    static final Duration CALL_INTERVAL = Duration.ofSeconds(10);

    /** Applies while an agent stores no log, as a restarted one does before its first call. */
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final AgentClient agents;
    private final Supplier<Duration> monotonicClock;
    private ConfigureLogRequest lastContent = ConfigureLogRequest.getDefaultInstance();
    private Duration nextCallTime;
    private boolean calling;
    private NodeLog log;

    LogClient(AgentClient agents, Supplier<Duration> monotonicClock, String address) {
        this.agents = agents;
        this.monotonicClock = monotonicClock;
        nextCallTime = monotonicClock.get();
        log = NodeLog.createUnanswered(address, nextCallTime);
    }

    synchronized NodeLog getLog() {
        return log;
    }

    /** Sends {@code request} if a call is due, or if more than its catalog position has changed. Does not wait. */
    @SuppressWarnings("FutureReturnValueIgnored") // The dependent stage only stores the outcome.
    synchronized void sendIfDue(String endpoint, ConfigureLogRequest request) {
        ConfigureLogRequest content = request.toBuilder().clearCatalogPosition().build();
        if (calling || (content.equals(lastContent) && monotonicClock.get().compareTo(nextCallTime) < 0)) {
            return;
        }
        var call = agents.configureLog(endpoint, request);
        calling = true;
        lastContent = content;
        call.whenComplete(this::recordOutcome);
    }

    /** Notes that the agent cannot be called, so that its lag grows. */
    synchronized void recordError(String error) {
        log = log.withError(error);
        nextCallTime = monotonicClock.get();
    }

    private synchronized void recordOutcome(ConfigureLogResponse answer, @Nullable Throwable failure) {
        Duration time = monotonicClock.get();
        calling = false;
        log = failure == null
                ? log.withAnswer(lastContent.getSessionId(), answer, time)
                : log.withError(String.valueOf(Throwables.getRootCause(failure).getMessage()));
        boolean settled = lastContent.getSessionId().isEmpty() || log.isStoring();
        nextCallTime = time.plus(settled ? CALL_INTERVAL : RETRY_DELAY);
    }
}
