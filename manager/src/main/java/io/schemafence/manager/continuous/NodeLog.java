package io.schemafence.manager.continuous;

import com.google.common.collect.Comparators;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.log.ConfigureLogResponse;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a manager knows about one member's log.
 *
 * @param answerTime the monotonic time of the last answer, or of the first call if there is none
 * @param storedTime the monotonic time up to which the log is known to be stored, or was not requested
 * @param sessionId that of the last answered request; empty if there is none, or it stopped the log
 * @param error why the last call failed, or null
 */
public record NodeLog(
        String address,
        Duration answerTime,
        Duration storedTime,
        String sessionId,
        ConfigureLogResponse answer,
        @Nullable String error) {
    /** Several times the interval between two calls. */
    private static final Duration MIN_ANSWER_TIMEOUT = Duration.ofMinutes(1);

    private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

    static NodeLog createUnanswered(String address, Duration time) {
        return new NodeLog(address, time, time, "", ConfigureLogResponse.getDefaultInstance(), null);
    }

    NodeLog withAnswer(String requestSessionId, ConfigureLogResponse newAnswer, Duration time) {
        Duration lag = Duration.ofMillis(newAnswer.getStatus().getLagMillis());
        boolean lacksLog =
                !requestSessionId.isEmpty() && newAnswer.getStatus().getLogId().isEmpty();
        return new NodeLog(address, time, lacksLog ? storedTime : time.minus(lag), requestSessionId, newAnswer, null);
    }

    boolean isStoring() {
        return error == null && !answer.getStatus().getLogId().isEmpty();
    }

    /** Returns whether the log can be expected soon: its agent has not failed, and was first asked a short while ago. */
    boolean isStarting(Duration time) {
        return error == null && !isStoring() && computeLag(time).compareTo(START_TIMEOUT) < 0;
    }

    Duration computeLag(Duration time) {
        return (isStoring() ? answerTime : time).minus(storedTime);
    }

    NodeLog withError(String newError) {
        return new NodeLog(address, answerTime, storedTime, sessionId, answer, newError);
    }

    /** An agent that has not answered for {@code timeout} needs nothing. Any other may write until it knows a newer session. */
    boolean mayNeedSession(SessionId id, Duration time, Duration timeout) {
        return time.minus(answerTime).compareTo(Comparators.max(timeout, MIN_ANSWER_TIMEOUT)) < 0
                && (sessionId.compareTo(id.value()) <= 0
                        || answer.getNeededSessionIdsList().contains(id.value()));
    }
}
