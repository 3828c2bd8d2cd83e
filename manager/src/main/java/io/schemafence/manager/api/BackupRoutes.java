package io.schemafence.manager.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpStatus;
import io.schemafence.manager.Manager;
import io.schemafence.manager.backup.BackupRequest;
import io.schemafence.manager.backup.BackupService;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.Repository;
import io.schemafence.repository.backup.BackupView;
import io.schemafence.repository.backup.RecoveryWindow;
import io.schemafence.repository.backup.ResolvedSource;
import io.schemafence.repository.backup.SourceName;
import io.schemafence.repository.backup.SourceResolver;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.CatalogEvent;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RetentionEvents;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts, shows, cancels and holds backups. */
final class BackupRoutes {
    private final BackupService backups;
    private final ProgressSource peers;
    private final Repository repository;

    BackupRoutes(Manager manager, ProgressSource peers) {
        this.peers = peers;
        this.backups = manager.getBackupService();
        this.repository = manager.getRepository();
    }

    record StartBody(
            @Nullable String id,
            @Nullable List<String> includes,
            @Nullable List<String> excludes,
            boolean requireAllReplicas,
            boolean dryRun) {}

    /** The start of a backup checks the mount with its first write. */
    List<Route> getRoutes() {
        return Stream.concat(
                        Stream.of(
                                Route.of(HandlerType.POST, "/backups", this::startBackup, "wait_ms"),
                                Route.of(HandlerType.GET, "/backups/{id}", this::showBackup, "wait_ms", "local")
                                        .requireMountForRefusal(repository)),
                        listStoredBackupRoutes().stream().map(route -> route.requireMount(repository)))
                .toList();
    }

    private List<Route> listStoredBackupRoutes() {
        return List.of(
                Route.of(HandlerType.GET, "/backups", this::listBackups, "table"),
                Route.of(
                        HandlerType.GET,
                        "/recovery-window",
                        request ->
                                RecoveryWindow.readListingWithDamage(repository.getStore(), repository.getCatalog())),
                Route.of(HandlerType.POST, "/backups/{id}/cancel", this::cancelBackup),
                Route.of(HandlerType.PUT, "/backups/{id}/hold", request -> setHold(request, true)),
                Route.of(HandlerType.DELETE, "/backups/{id}/hold", request -> setHold(request, false)),
                Route.of(
                        HandlerType.GET,
                        "/backups/{id}/schema",
                        request -> new SchemaHistory(repository).showSchema(request.getId())),
                Route.of(
                        HandlerType.GET,
                        "/backups/{id}/schema/diff/{to}",
                        request -> new SchemaHistory(repository)
                                .compareSchemas(
                                        request.getId(), request.context().pathParam("to"))));
    }

    private List<?> listBackups(ApiRequest request) {
        Optional<String> table = request.findParameter("table");
        return table.isPresent()
                ? new SchemaHistory(repository).listSourcesOfTable(table.get())
                : backups.listBackups();
    }

    /** A long poll asks no other manager, so that a paused one cannot delay the result. */
    private Object showBackup(ApiRequest request) throws InterruptedException {
        if (!(SourceName.parse(request.getId()) instanceof SourceName.Id named)
                || named.id().isPoint()) {
            ResolvedSource resolved = resolveBackup(request);
            return ApiJson.addWarnings(backups.showSource(resolved.source()), resolved.warnings());
        }
        BackupId id = named.id();
        BackupView backup = backups.awaitBackup(id, request.getWaitTimeout());
        boolean runsElsewhere = backup.status() == BackupStatus.RUNNING && backup.step() == null;
        if (runsElsewhere
                && request.getWaitTimeout().isZero()
                && !request.findParameter("local").equals(Optional.of("true"))) {
            return Authorizer.findToken(request.context())
                    .flatMap(token -> peers.findProgress(id, token))
                    .orElseGet(() -> ApiJson.toTree(backup));
        }
        return backup;
    }

    private Object startBackup(ApiRequest request) throws IOException, InterruptedException {
        StartBody body = request.parseBody(StartBody.class);
        TableSelection selection = new TableSelection(
                        requireNonNullElse(body.includes(), List.of()), requireNonNullElse(body.excludes(), List.of()))
                .checkExcludeSyntax();
        if (body.dryRun()) {
            return backups.planBackup(selection);
        }
        Duration waitTimeout = request.getWaitTimeout();
        BackupId id = body.id() == null ? BackupId.generate() : BackupId.parse(body.id());
        BackupRequest start = new BackupRequest(request.actor(), selection, body.requireAllReplicas(), id, null);
        backups.startBackup(start);
        start.checkSatisfiedBy(
                repository.getCatalog().getCachedState().getBackup(id).parameters());
        request.context().status(HttpStatus.ACCEPTED);
        return backups.awaitBackup(id, waitTimeout);
    }

    private Object cancelBackup(ApiRequest request) throws InterruptedException, ExecutionException {
        BackupId id = BackupId.parse(request.getId());
        return Cancellations.awaitCancellation(id.value(), () -> backups.cancelBackup(id, request.actor()));
    }

    private JsonNode setHold(ApiRequest request, boolean held) {
        ChangePrecondition precondition = new ChangePrecondition(repository.getCatalog(), request);
        ResolvedSource resolved = resolveBackup(request);
        BackupId id = resolved.source().id();
        // In an earlier attempt, 'latest' may have resolved to another backup. All points share one hold.
        boolean releasesAlias = !held && !BackupId.isValid(request.getId());
        CatalogEvent change = new RetentionEvents.HoldChanged(id, held);
        Predicate<CatalogEvent> concernsHold = event -> event instanceof RetentionEvents.HoldChanged other
                && (releasesAlias
                        || other.id().equals(id)
                        || (other.id().isPoint() && id.isPoint() && other.held() != held));
        if (releasesAlias && !id.isPoint()) {
            CatalogState state = repository.getCatalog().read();
            if (!precondition.isApplied(state, concernsHold, change::equals)) {
                SourceResolver.checkReleaseOfLatest(state, id);
            }
        }
        precondition.appendOnce(change, concernsHold);
        return ApiJson.addWarnings(Map.of("id", id, "held", held), resolved.warnings());
    }

    private ResolvedSource resolveBackup(ApiRequest request) {
        return new SourceResolver(repository.getStore(), repository.getCatalog().read())
                .resolveRestorable(request.getId());
    }
}
