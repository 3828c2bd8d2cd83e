package io.schemafence.manager.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.javalin.http.HandlerType;
import io.schemafence.manager.backup.BackupService;
import io.schemafence.manager.continuous.SeriesRotation;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.repository.Repository;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.cleanup.Cleanup;
import io.schemafence.repository.cleanup.CleanupOptions;
import io.schemafence.repository.cleanup.CleanupReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Runs cleanups under IDs that clients choose. A client repeats its request until the cleanup has ended. After a
 * failover, the repeated request starts a cleanup on the other manager, which finishes the remaining work.
 */
final class CleanupRoute implements AutoCloseable {
    private static final int MAX_RETAINED_RESULT_COUNT = 100;

    private final ExecutorService cleanupQueue = Executors.newSingleThreadExecutor();
    private final ExecutorService requestExecutor = Executors.newCachedThreadPool();
    private final Cache<CleanupKey, Future<CleanupReport>> cleanups =
            CacheBuilder.newBuilder().maximumSize(MAX_RETAINED_RESULT_COUNT).build();
    private final Cleanup cleanup;
    private final BackupService backups;
    private final RecoveryPoints points;

    CleanupRoute(Repository repository, BackupService backups) {
        this.backups = backups;
        points = new RecoveryPoints(repository.getStore());
        cleanup = new Cleanup(repository.getStore(), repository.getCatalog(), requestExecutor);
    }

    private record CleanupKey(String id, CleanupOptions options) {}

    Route getRoute() {
        return Route.of(HandlerType.PUT, "/cleanups/{id}", this::awaitCleanup, "wait_ms");
    }

    private JsonNode awaitCleanup(ApiRequest request) throws IOException, InterruptedException, ExecutionException {
        CleanupKey key = new CleanupKey(request.getId(), request.parseBody(CleanupOptions.class));
        Duration waitTimeout = request.getWaitTimeout();
        Future<CleanupReport> report = cleanups.get(
                key,
                () -> cleanupQueue.submit(() -> cleanup.runOnRequest(
                        request.actor(), key.options(), backups::isClusterIntact, this::selectOutsideWindow)));
        ObjectNode view = JsonNodeFactory.instance.objectNode().put("id", key.id());
        try {
            return view.put("status", "completed")
                    .setAll((ObjectNode) ApiJson.toTree(report.get(waitTimeout.toMillis(), TimeUnit.MILLISECONDS)));
        } catch (TimeoutException e) {
            return view.put("status", "running");
        }
    }

    private List<SessionId> selectOutsideWindow(CatalogState state) {
        return points.findNewestPoint(state)
                .map(point -> SeriesRotation.selectSeriesBeforeWindow(state, point.id()))
                .orElse(List.of());
    }

    @Override
    public void close() {
        cleanupQueue.shutdownNow();
        requestExecutor.shutdownNow();
    }
}
