package io.schemafence.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.OperationId;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One request. {@code target} is the encoded path and query. */
public record ApiCall(
        String method, String target, @Nullable JsonNode body, Map<String, String> headers) {
    public static final ApiCall LIVENESS_CHECK = new ApiCall("GET", "/health/live", null, Map.of());

    /** Returns a request without a body to the path with {@code segments} below {@code /api/v1}. */
    public static ApiCall of(String method, String... segments) {
        StringBuilder path = new StringBuilder("/api/v1");
        for (String segment : segments) {
            path.append('/').append(encodeComponent(segment));
        }
        return new ApiCall(method, path.toString(), null, Map.of());
    }

    public static ApiCall getOperation(OperationId id) {
        return of("GET", getCollectionName(id), id.value());
    }

    public static ApiCall cancelOperation(OperationId id) {
        return of("POST", getCollectionName(id), id.value(), "cancel");
    }

    public ApiCall withBody(JsonNode newBody) {
        return new ApiCall(method, target, newBody, headers);
    }

    ApiCall withHeaders(Map<String, String> newHeaders) {
        return new ApiCall(method, target, body, newHeaders);
    }

    /** Adds a query parameter, unless {@code value} is null. */
    public ApiCall withParameter(String name, @Nullable Object value) {
        return value == null
                ? this
                : new ApiCall(
                        method,
                        target + (target.contains("?") ? "&" : "?") + name + "=" + encodeComponent(value.toString()),
                        body,
                        headers);
    }

    private static String getCollectionName(OperationId id) {
        return id instanceof BackupId ? "backups" : "restores";
    }

    private static String encodeComponent(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }
}
