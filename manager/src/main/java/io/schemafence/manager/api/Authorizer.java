package io.schemafence.manager.api;

import static java.util.Objects.requireNonNullElse;

import io.javalin.http.Context;
import io.schemafence.manager.token.Role;
import io.schemafence.manager.token.TokenFile;
import io.schemafence.manager.token.TokenIdentity;
import io.schemafence.protocol.input.InvalidInputException;
import java.io.IOException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks a request's bearer token. While the tokens file is unreadable, every request is refused. */
final class Authorizer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Authorizer.class);
    private static final Pattern BEARER_TOKEN = Pattern.compile("Bearer +(\\S+)", Pattern.CASE_INSENSITIVE);

    private final TokenFile tokens;

    /** Throws {@link IllegalArgumentException} if the file is unreadable or invalid. */
    Authorizer(TokenFile tokens) {
        this.tokens = tokens;
        try {
            LOGGER.info(
                    "API tokens: {}",
                    tokens.listTokens().stream().map(TokenIdentity::name).toList());
        } catch (IOException e) {
            throw new InvalidInputException("manager.tokens_file: " + ApiException.describeIoFailure(e), e);
        }
    }

    TokenIdentity authorizeRequest(Context context, Role requiredRole) {
        TokenIdentity identity = findToken(context).flatMap(this::findIdentity).orElse(null);
        if (identity == null) {
            context.header("WWW-Authenticate", "Bearer");
            throw new ApiException(401, "unauthorized", "The bearer token is missing, unknown or revoked");
        }
        if (!identity.role().includes(requiredRole)) {
            throw new ApiException(
                    403,
                    "forbidden",
                    "Token " + identity.name() + " is " + identity.role() + "; this request needs the role "
                            + requiredRole);
        }
        return identity;
    }

    static Optional<String> findToken(Context context) {
        Matcher header = BEARER_TOKEN.matcher(requireNonNullElse(context.header("Authorization"), ""));
        return header.matches() ? Optional.of(header.group(1)) : Optional.empty();
    }

    private Optional<TokenIdentity> findIdentity(String secret) {
        try {
            return tokens.findIdentity(secret);
        } catch (IOException e) {
            LOGGER.error("Cannot read the tokens file {}", ApiException.describeIoFailure(e));
            throw new ApiException(503, "tokens_unavailable", "The manager cannot read its tokens file; see its log");
        }
    }
}
