package io.schemafence.manager.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpStatus;
import io.schemafence.manager.Manager;
import io.schemafence.manager.restore.PlanningOutcome;
import io.schemafence.manager.restore.PlanningView;
import io.schemafence.manager.restore.RestoreService;
import io.schemafence.manager.restore.plan.RestoreOption;
import io.schemafence.manager.restore.plan.RestoreParts;
import io.schemafence.manager.restore.plan.RestoreRequest;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.Repository;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.verify.CopyScanner;
import io.schemafence.store.StoreException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Plans, starts, shows and cancels restores. */
final class RestoreRoutes {
    private static final long MAX_PLAN_WAIT_MILLIS = 60_000;

    private final RestoreService restores;
    private final ProgressSource peers;
    private final Repository repository;

    RestoreRoutes(Manager manager, ProgressSource peers) {
        this.peers = peers;
        this.restores = manager.getRestoreService();
        this.repository = manager.getRepository();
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
            @Nullable Long bytesPerSecond,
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
                    requireNonNullElse(options, Set.of()),
                    requireNonNullElse(bytesPerSecond, 0L));
        }
    }

    List<Route> getRoutes() {
        return List.of(
                Route.of(HandlerType.GET, "/restores", request -> restores.listRestores())
                        .requireMount(repository),
                Route.of(HandlerType.POST, "/restores", this::startRestore, "wait_ms", "plan_wait_ms")
                        .requireMount(repository),
                Route.of(HandlerType.POST, "/restores/parts", this::splitRestore)
                        .requireMount(repository),
                Route.of(HandlerType.GET, "/restores/{id}", this::showRestore, "wait_ms", "local")
                        .requireMountForRefusal(repository),
                Route.of(HandlerType.POST, "/restores/{id}/cancel", this::cancelRestore)
                        .requireMountForRefusal(repository));
    }

    private Object startRestore(ApiRequest request) throws IOException, InterruptedException {
        StartBody body = request.parseBody(StartBody.class);
        RestoreRequest start = body.toRequest();
        Duration waitTimeout = request.getWaitTimeout();
        Duration planTimeout = request.findParameter("plan_wait_ms").isPresent()
                ? Duration.ofMillis(Math.min(MAX_PLAN_WAIT_MILLIS, request.getNumber("plan_wait_ms", 0)))
                : null;
        RestoreId chosenId = body.id() == null ? null : RestoreId.parse(body.id());
        String token = Authorizer.findToken(request.context()).orElseThrow();
        PlanningOutcome outcome = body.dryRun()
                ? restores.planRestore(chosenId, start, planTimeout)
                : restores.startRestore(chosenId, start, request.actor(), id -> existsOnPeer(id, token), planTimeout);
        if (outcome instanceof PlanningOutcome.Planned planned) {
            return planned.preview();
        }
        if (!(outcome instanceof PlanningOutcome.Started started)) {
            request.context().status(HttpStatus.ACCEPTED);
            return outcome;
        }
        RestoreId id = started.id();
        JsonNode restore = ApiJson.toTree(awaitOnAnyManager(id, waitTimeout, token));
        JsonNode recordedSha256 = restore.path("request_sha256");
        if (recordedSha256.isTextual() && !recordedSha256.asText().equals(start.computeSha256())) {
            throw new CatalogRefusalException(
                    Refusal.DUPLICATE_ID,
                    "Restore " + id + " already exists, and was started with another request. Choose a new id");
        }
        request.context().status(HttpStatus.ACCEPTED);
        return restore;
    }

    private RestoreParts splitRestore(ApiRequest request) throws IOException {
        RestoreRequest start = request.parseBody(StartBody.class).toRequest();
        CatalogState state = repository.getCatalog().read();
        CopyScanner copy = new CopyScanner(repository.getStore(), state);
        return RestoreParts.splitRequest(
                repository.getStore(),
                state,
                start,
                source -> !repository.getCatalog().isOriginal(state)
                        && copy.lacksObjects(source, List.of(TableSet.of(start.toSelection()))));
    }

    /** A manager that does not answer must not keep the others from restoring. */
    private boolean existsOnPeer(RestoreId id, String token) {
        try {
            return peers.findRestore(id, Duration.ZERO, token).isPresent();
        } catch (ApiException e) {
            LoggerFactory.getLogger(RestoreRoutes.class).warn("Treating the start as new: {}", e.getReason());
            return false;
        }
    }

    private Object showRestore(ApiRequest request) throws InterruptedException {
        RestoreId id = RestoreId.parse(request.getId());
        return request.findParameter("local").equals(Optional.of("true"))
                ? restores.awaitRestore(id, request.getWaitTimeout())
                : awaitOnAnyManager(
                        id,
                        request.getWaitTimeout(),
                        Authorizer.findToken(request.context()).orElseThrow());
    }

    private Object awaitOnAnyManager(RestoreId id, Duration waitTimeout, String token) throws InterruptedException {
        try {
            return restores.awaitRestore(id, waitTimeout);
        } catch (CatalogRefusalException e) {
            return forwardIfNotFound(e, () -> peers.findRestore(id, waitTimeout, token));
        } catch (StoreException e) {
            return forwardIfUncached(id, e, () -> peers.findRestore(id, waitTimeout, token));
        }
    }

    private Object cancelRestore(ApiRequest request) throws InterruptedException, ExecutionException {
        RestoreId id = RestoreId.parse(request.getId());
        String token = Authorizer.findToken(request.context()).orElseThrow();
        try {
            return Cancellations.<Object>awaitCancellation(id.value(), () -> {
                Optional<PlanningView> planning = restores.cancelPlanning(id, request.actor());
                return planning.isPresent() ? planning.get() : restores.cancelRestore(id, request.actor());
            });
        } catch (CatalogRefusalException e) {
            return forwardIfNotFound(e, () -> peers.cancelRestore(id, token));
        } catch (StoreException e) {
            return forwardIfUncached(id, e, () -> peers.cancelRestore(id, token));
        }
    }

    /** Another manager can run a read-only restore while the store fails. One that the catalog has needs the store there too. */
    private JsonNode forwardIfUncached(RestoreId id, StoreException failure, Supplier<Optional<JsonNode>> peerCall) {
        if (repository.getCatalog().getCachedState().findRestore(id).isPresent()) {
            throw failure;
        }
        try {
            return peerCall.get().orElseThrow(() -> failure);
        } catch (ApiException e) {
            throw e.getHttpStatus() == HttpStatus.SERVICE_UNAVAILABLE.getCode() ? failure : e;
        }
    }

    private static JsonNode forwardIfNotFound(CatalogRefusalException refusal, Supplier<Optional<JsonNode>> peerCall) {
        if (refusal.getRefusal() != Refusal.NOT_FOUND) {
            throw refusal;
        }
        return peerCall.get().orElseThrow(() -> refusal);
    }
}
