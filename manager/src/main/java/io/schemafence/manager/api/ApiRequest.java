package io.schemafence.manager.api;

import io.javalin.http.Context;
import io.schemafence.protocol.input.InvalidInputException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;

/** An authorized request. {@code actor} is the name of its token. */
record ApiRequest(Context context, String actor) {
    private static final long MAX_WAIT_MILLISECONDS = 60_000;

    String getId() {
        return context.pathParam("id");
    }

    <T> T parseBody(Class<T> type) throws IOException {
        byte[] body = context.bodyInputStream().readNBytes(ApiServer.MAX_BODY_BYTES + 1);
        ApiServer.checkBodySize(body.length);
        return ApiJson.parseBody(new String(body, StandardCharsets.UTF_8), type);
    }

    Optional<String> findParameter(String name) {
        return Optional.ofNullable(context.queryParam(name));
    }

    long getNumber(String name, long defaultValue) {
        return parseNumber(name, findParameter(name)).orElse(defaultValue);
    }

    Optional<Long> findNumericHeader(String name) {
        return parseNumber(name, Optional.ofNullable(context.header(name)));
    }

    private static Optional<Long> parseNumber(String name, Optional<String> text) {
        if (text.isPresent() && !text.get().matches("[0-9]{1,18}")) {
            throw new InvalidInputException(name + " must be a non-negative integer, but is '" + text.get() + "'");
        }
        return text.map(Long::parseLong);
    }

    /** Returns how long the response may wait for the operation to end. */
    Duration getWaitTimeout() {
        return Duration.ofMillis(Math.min(getNumber("wait_ms", 0), MAX_WAIT_MILLISECONDS));
    }
}
