package io.schemafence.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.output.Output;
import io.schemafence.cli.output.ProgressLine;
import io.schemafence.manager.api.ApiException;
import io.schemafence.manager.api.ChangePrecondition;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;

/**
 * Calls whichever manager answers, and repeats a call on the next one when the connection fails. Repeating is safe
 * because a call that starts an operation carries the operation's ID, and one that changes a setting a catalog position.
 */
public final class ManagerClient {
    /** The reason code of a call that no manager answered. */
    public static final String MANAGER_UNREACHABLE = "manager_unreachable";

    private static final Duration FIRST_CONNECT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration MAX_CONNECT_TIMEOUT = Duration.ofSeconds(16);
    private static final Duration FIRST_RESPONSE_TIMEOUT = Duration.ofSeconds(8);
    private static final Duration MAX_RESPONSE_TIMEOUT = Duration.ofMinutes(30);
    private static final Duration RECONNECT_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(250);

    private final List<URI> managers;
    private final HttpsTransport transport;
    private final String token;
    private final Output output;
    private int managerIndex;
    private final FutureTask<URI> firstConnection = new FutureTask<>(() -> selectManager(Duration.ZERO));

    public ManagerClient(ClientSettings settings, Output output) {
        this.managers = settings.managers();
        this.transport = new HttpsTransport(settings.trustedCertificates());
        this.token = settings.token();
        this.output = output;
    }

    /** Connects once, and returns the manager that answered. Only this method may be called by several threads. */
    public URI awaitConnection() throws InterruptedException {
        firstConnection.run();
        try {
            return firstConnection.get();
        } catch (ExecutionException e) {
            throw ApiException.from(e);
        }
    }

    /** Returns the response, or throws {@link ApiException} if the call is refused or no manager is reachable. */
    public JsonNode sendRequest(ApiCall call) throws InterruptedException {
        return sendRequest(call, FIRST_RESPONSE_TIMEOUT);
    }

    /** Like {@link #sendRequest(ApiCall)}, for a call that can take up to {@code expectedDuration} on a healthy manager. */
    public JsonNode sendRequest(ApiCall call, Duration expectedDuration) throws InterruptedException {
        return repeatRequest(call, expectedDuration, response -> false);
    }

    /** Like {@link #sendRequest(ApiCall, Duration)}, but repeats the call while its response {@code isPending}. */
    public JsonNode repeatRequest(ApiCall call, Duration expectedDuration, Predicate<JsonNode> isPending)
            throws InterruptedException {
        awaitConnection();
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                JsonNode response;
                do {
                    response = sendUntilAnswered(call, expectedDuration);
                } while (isPending.test(response));
                return response;
            } catch (ApiException e) {
                if (!mayBeLocalFailure(e) || attemptCount == managers.size()) {
                    throw e;
                }
                managerIndex = (managerIndex + 1) % managers.size();
                selectManager(Duration.ZERO);
            }
        }
    }

    /** Like {@link #sendRequest(ApiCall)}, but a manager that handles an attempt late does not apply it over a later change. */
    public JsonNode sendChange(ApiCall call) throws InterruptedException {
        return sendChange(call, FIRST_RESPONSE_TIMEOUT);
    }

    /** Like {@link #sendChange(ApiCall)}, for a call that can take up to {@code expectedDuration} on a healthy manager. */
    public JsonNode sendChange(ApiCall call, Duration expectedDuration) throws InterruptedException {
        long position = sendRequest(ApiCall.of("GET", "audit")
                        .withParameter("limit", 1)
                        .withHeaders(Map.of(ChangePrecondition.POSITION_QUERY_HEADER, "true")))
                .path(0)
                .path("position")
                .asLong();
        return sendRequest(
                call.withHeaders(Map.of(ChangePrecondition.POSITION_HEADER, Long.toString(position))),
                expectedDuration);
    }

    /** One manager alone may be cut off from the store or from the agents, or lack a key or a local file. */
    private static boolean mayBeLocalFailure(ApiException failure) {
        return failure.getHttpStatus() >= HttpURLConnection.HTTP_INTERNAL_ERROR
                && !failure.getReasonCode().equals(ApiException.INTERNAL_ERROR);
    }

    private JsonNode sendUntilAnswered(ApiCall call, Duration expectedDuration) throws InterruptedException {
        Duration timeout = expectedDuration;
        while (true) {
            try {
                return transport.sendRequest(managers.get(managerIndex), call, token, timeout);
            } catch (IOException e) {
                timeout = timeout.multipliedBy(2);
                if (timeout.compareTo(MAX_RESPONSE_TIMEOUT) > 0) {
                    throw createUnreachableException(List.of(describeFailure(e)));
                }
                output.printMessage("Lost manager " + describeFailure(e) + "; reconnecting");
                managerIndex = (managerIndex + 1) % managers.size();
                selectManager(RECONNECT_TIMEOUT);
            }
        }
    }

    /** Sends {@code call} to one manager, without failover. */
    public JsonNode sendRequestTo(URI manager, ApiCall call) throws IOException {
        return transport.sendRequest(manager, call, token, MAX_CONNECT_TIMEOUT);
    }

    /** Asks each manager once, briefly, and returns the first successful response. */
    public Optional<JsonNode> findResponse(ApiCall call) {
        for (URI manager : managers) {
            try {
                return Optional.of(transport.sendRequest(manager, call, token, FIRST_CONNECT_TIMEOUT));
            } catch (IOException | ApiException e) {
                output.printMessage("Manager " + manager + ": " + e.getMessage());
            }
        }
        return Optional.empty();
    }

    /** Repeats {@code poll}, a long poll, while {@code operation} is running, and returns its final state. */
    public JsonNode awaitOperation(JsonNode operation, ApiCall poll, ProgressLine progress)
            throws InterruptedException {
        try (progress) {
            JsonNode current = operation;
            while (current.path("status").asText().equals("running")) {
                progress.showProgress(current);
                current = pollOperation(
                        poll.withParameter("wait_ms", progress.getInterval().toMillis()));
            }
            return current;
        }
    }

    /** An operation outlasts an outage of the store or of a manager, so a poll that fails for one is repeated. */
    private JsonNode pollOperation(ApiCall poll) throws InterruptedException {
        long deadline = System.nanoTime() + RECONNECT_TIMEOUT.toNanos();
        while (true) {
            try {
                return sendRequest(poll);
            } catch (ApiException e) {
                if (!poll.method().equals("GET")
                        || e.getHttpStatus() != HttpURLConnection.HTTP_UNAVAILABLE
                        || System.nanoTime() - deadline > 0) {
                    throw e;
                }
                Thread.sleep(RECONNECT_INTERVAL.toMillis());
            }
        }
    }

    /** Tries the managers in turn. A paused one accepts connections, so the timeout starts short and grows. */
    private URI selectManager(Duration retryDuration) throws InterruptedException {
        long deadline = System.nanoTime() + retryDuration.toNanos();
        Duration timeout = FIRST_CONNECT_TIMEOUT;
        while (true) {
            List<String> failures = new ArrayList<>();
            boolean timedOut = false;
            while (failures.size() < managers.size()) {
                try {
                    transport.sendRequest(managers.get(managerIndex), ApiCall.LIVENESS_CHECK, token, timeout);
                    return managers.get(managerIndex);
                } catch (IOException e) {
                    timedOut |= e instanceof SocketTimeoutException;
                    failures.add(describeFailure(e));
                    managerIndex = (managerIndex + 1) % managers.size();
                }
            }
            if (timedOut && timeout.compareTo(MAX_CONNECT_TIMEOUT) < 0) {
                timeout = timeout.multipliedBy(2);
            } else if (System.nanoTime() - deadline >= 0) {
                throw createUnreachableException(failures);
            }
            Thread.sleep(RECONNECT_INTERVAL.toMillis());
        }
    }

    private String describeFailure(IOException failure) {
        return managers.get(managerIndex) + " ("
                + (failure instanceof UnknownHostException ? "unknown host" : failure.getMessage()) + ")";
    }

    private ApiException createUnreachableException(List<String> failures) {
        String remedy = firstConnection.isDone()
                ? "The request may still take effect: check with 'schemafence list' or 'schemafence show ID'"
                : "Start one with 'schemafence manager', or correct client.managers and tls.directory";
        return new ApiException(
                503, MANAGER_UNREACHABLE, "No manager is reachable: " + String.join(", ", failures) + ". " + remedy);
    }
}
