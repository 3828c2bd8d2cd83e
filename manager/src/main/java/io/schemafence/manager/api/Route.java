package io.schemafence.manager.api;

import io.javalin.http.HandlerType;
import io.schemafence.manager.token.Role;
import io.schemafence.repository.Repository;
import io.schemafence.repository.catalog.CatalogRefusalException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;

/**
 * One operation of the API.
 *
 * @param parameters the accepted query parameters; others are refused, so that {@code ?dry_run=true} is never ignored
 */
record Route(HandlerType method, String path, List<String> parameters, RouteHandler handler) {
    /** Returns the response: bytes, or a value that is sent as JSON. */
    interface RouteHandler {
        Object handleRequest(ApiRequest request) throws IOException, InterruptedException, ExecutionException;
    }

    /** Returns a route below {@code /api/v1}. */
    static Route of(HandlerType method, String relativePath, RouteHandler handler, String... parameters) {
        return new Route(method, "/api/v1" + relativePath, List.of(parameters), handler);
    }

    /** Returns this route, failing while {@code repository} may be a bare mount point. */
    Route requireMount(Repository repository) {
        return new Route(method, path, parameters, request -> {
            repository.checkMounted();
            return handler.handleRequest(request);
        });
    }

    /** Like {@link #requireMount}, but checks only after a refusal, so that a running operation is served without the store. */
    Route requireMountForRefusal(Repository repository) {
        return new Route(method, path, parameters, request -> {
            try {
                return handler.handleRequest(request);
            } catch (CatalogRefusalException e) {
                repository.checkMounted();
                throw e;
            }
        });
    }

    /** The method decides, so that no route can be registered without a check. */
    Role getRequiredRole() {
        return method.equals(HandlerType.GET) ? Role.READ_ONLY : Role.ADMINISTRATOR;
    }
}
