package io.schemafence.manager.api;

import com.google.common.base.Suppliers;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.schemafence.manager.status.TimedStoreCalls;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.store.StoreException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;

/** Answers whether the catalog is readable. It needs no token, so the answer is cached to bound the store requests. */
final class ReadinessCheck implements Handler {
    private static final Duration CACHE_DURATION = Duration.ofSeconds(5);

    private static final Duration STORE_TIMEOUT = Duration.ofSeconds(8);

    private final Supplier<Boolean> readiness;

    ReadinessCheck(Catalog catalog) {
        readiness = Suppliers.memoizeWithExpiration(() -> isReadable(catalog), CACHE_DURATION);
    }

    @Override
    public void handle(Context context) {
        if (!readiness.get()) {
            throw new ApiException(503, "not_ready", "The manager cannot read the catalog");
        }
        ApiServer.sendResponse(context, Map.of("status", "ready"));
    }

    private static boolean isReadable(Catalog catalog) {
        try {
            new TimedStoreCalls(STORE_TIMEOUT).runCall(catalog::read);
            return true;
        } catch (StoreException e) {
            return false;
        }
    }
}
