package io.schemafence.manager.api;

import static java.util.Objects.requireNonNullElse;

import io.javalin.http.HandlerType;
import io.javalin.http.HttpStatus;
import io.schemafence.manager.restore.RestoreService;
import io.schemafence.manager.restore.plan.RestoreOption;
import io.schemafence.manager.restore.plan.RestoreRequest;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.input.InvalidInputException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans, starts, shows and cancels restores. */
final class RestoreRoutes {
    private final RestoreService restores;

    RestoreRoutes(RestoreService restores) {
        this.restores = restores;
    }

    record StartBody(
            @Nullable String id,
            @Nullable String backup,
            @Nullable List<String> includes,
            @Nullable List<String> excludes,
            @Nullable Map<String, String> renames,
            @Nullable Map<String, String> datacenters,
            @Nullable Map<String, Integer> replication,
            @Nullable String schemaFrom,
            @Nullable Set<RestoreOption> options,
            boolean dryRun) {
        RestoreRequest toRequest() {
            if (backup == null) {
                throw new InvalidInputException("Field 'backup' is required");
            }
            return new RestoreRequest(
                    backup,
                    requireNonNullElse(includes, List.of()),
                    requireNonNullElse(excludes, List.of()),
                    requireNonNullElse(renames, Map.of()),
                    requireNonNullElse(datacenters, Map.of()),
                    requireNonNullElse(replication, Map.of()),
                    schemaFrom,
                    requireNonNullElse(options, Set.of()));
        }
    }

    List<Route> getRoutes() {
        return List.of(
                Route.of(HandlerType.GET, "/restores", request -> restores.listRestores()),
                Route.of(HandlerType.POST, "/restores", this::startRestore, "wait_ms"),
                Route.of(
                        HandlerType.GET,
                        "/restores/{id}",
                        request -> restores.awaitRestore(RestoreId.parse(request.getId()), request.getWaitTimeout()),
                        "wait_ms"),
                Route.of(
                        HandlerType.POST,
                        "/restores/{id}/cancel",
                        request -> restores.cancelRestore(RestoreId.parse(request.getId()), request.actor())));
    }

    private Object startRestore(ApiRequest request) throws IOException, InterruptedException {
        StartBody body = request.parseBody(StartBody.class);
        if (body.dryRun()) {
            return restores.planRestore(body.toRequest());
        }
        Duration waitTimeout = request.getWaitTimeout();
        RestoreId id = body.id() == null ? RestoreId.generate() : RestoreId.parse(body.id());
        restores.startRestore(id, body.toRequest(), request.actor());
        request.context().status(HttpStatus.ACCEPTED);
        return restores.awaitRestore(id, waitTimeout);
    }
}
