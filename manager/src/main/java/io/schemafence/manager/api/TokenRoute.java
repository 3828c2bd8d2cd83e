package io.schemafence.manager.api;

import io.javalin.http.HandlerType;
import io.schemafence.manager.token.TokenFile;
import java.io.IOException;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Revokes a token on this manager. The API cannot create tokens, so a stolen one cannot outlive its revocation. */
final class TokenRoute {
    private static final Logger LOGGER = LoggerFactory.getLogger(TokenRoute.class);

    private final TokenFile tokens;

    TokenRoute(TokenFile tokens) {
        this.tokens = tokens;
    }

    Route getRoute() {
        return Route.of(HandlerType.DELETE, "/tokens/{id}", this::revokeToken);
    }

    private Map<String, Boolean> revokeToken(ApiRequest request) throws IOException {
        boolean removed = tokens.revokeToken(request.getId());
        if (removed) {
            LOGGER.info("Token {} was revoked by {}", request.getId(), request.actor());
        }
        return Map.of("removed", removed);
    }
}
