package io.schemafence.manager.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.javalin.http.HandlerType;
import io.schemafence.manager.Manager;
import io.schemafence.manager.history.AuditLog;
import io.schemafence.manager.schedule.RetentionService;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogEvent;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ControlEvents;
import io.schemafence.repository.catalog.OwnershipEvents;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.repository.cleanup.CleanupReport;
import io.schemafence.repository.repair.RepositoryRepair;
import io.schemafence.repository.retention.Expiry;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Operator controls, expiry and the audit log. */
final class ControlRoutes {
    private final Manager manager;
    private final Catalog catalog;

    ControlRoutes(Manager manager) {
        this.manager = manager;
        this.catalog = manager.getRepository().getCatalog();
    }

    record ScheduleBody(@Nullable Boolean paused) {}

    record RateLimitBody(
            @JsonProperty(required = true) @Nullable Long bytesPerSecond) {}

    /** A null {@code ids} applies the retention policy. An empty list expires nothing. */
    record ExpiryBody(@Nullable List<String> ids, boolean dryRun) {}

    record ExpiryResult(List<BackupId> expired, boolean dryRun, List<String> warnings) {}

    List<Route> getRoutes() {
        return List.of(
                Route.of(HandlerType.PUT, "/schedule", this::setSchedulePause),
                Route.of(HandlerType.PUT, "/rate-limit", this::setRateLimit),
                Route.of(HandlerType.POST, "/expirations", this::expireBackups).requireMount(manager.getRepository()),
                Route.of(HandlerType.DELETE, "/retention/managers/{id}", this::forgetManager)
                        .requireMount(manager.getRepository()),
                Route.of(HandlerType.POST, "/repository/adopt", this::adoptRepository, "confirmed"),
                Route.of(HandlerType.POST, "/repository/discard-unlisted", this::discardUnlistedWriters)
                        .requireMount(manager.getRepository()),
                Route.of(HandlerType.GET, "/audit", this::readAuditLog, "limit", "before"));
    }

    private ScheduleBody setSchedulePause(ApiRequest request) throws IOException {
        ScheduleBody body = request.parseBody(ScheduleBody.class);
        if (body.paused() == null) {
            throw new InvalidInputException("Field 'paused' is required");
        }
        changeSetting(request, new ControlEvents.SchedulePauseChanged(body.paused()));
        return body;
    }

    private RateLimitBody setRateLimit(ApiRequest request) throws IOException {
        RateLimitBody body = request.parseBody(RateLimitBody.class);
        changeSetting(request, new ControlEvents.RateLimitChanged(body.bytesPerSecond()));
        return body;
    }

    private void changeSetting(ApiRequest request, CatalogEvent event) {
        new ChangePrecondition(catalog, request).appendOnce(event, event.getClass()::isInstance);
    }

    private ExpiryResult expireBackups(ApiRequest request) throws IOException {
        ExpiryBody body = request.parseBody(ExpiryBody.class);

        if (body.ids() != null) {
            List<BackupId> ids = body.ids().stream().map(BackupId::parse).toList();
            try {
                return new ExpiryResult(
                        expireNamedBackups(request.actor(), ids, body.dryRun()), body.dryRun(), List.of());

            } catch (CatalogRefusalException e) {
                // A client repeats a request whose response it has lost.
                if (body.dryRun() || e.getRefusal() == Refusal.FOREIGN_CLUSTER || !haveExpired(ids, catalog.read())) {
                    throw e;
                }
                return new ExpiryResult(ids, false, List.of());
            }
        }
        RetentionService retention = manager.getRetentionService();
        List<BackupId> expired = retention.applyPolicies(request.actor(), body.dryRun());
        return new ExpiryResult(
                expired,
                body.dryRun(),
                retention.findMismatch(catalog.getCachedState()).stream().toList());
    }

    private Map<String, String> forgetManager(ApiRequest request) {
        ChangePrecondition precondition = new ChangePrecondition(catalog, request);
        Predicate<CatalogEvent> isRemoval = event -> event instanceof RetentionEvents.ManagerPolicyRemoved removal
                && removal.managerName().equals(request.getId());
        manager.getRetentionService()
                .forgetManager(
                        request.actor(), request.getId(), state -> precondition.isApplied(state, isRemoval, isRemoval));
        return Map.of("forgotten", request.getId());
    }

    /** If the store is too full for the record, deletes the backups' objects first. */
    private List<BackupId> expireNamedBackups(String actor, List<BackupId> ids, boolean dryRun) {
        Expiry expiry = new Expiry(catalog);
        try {
            return expiry.expireBackups(actor, ids, dryRun);
        } catch (StoreException e) {
            if (dryRun || e.getKind() != StoreErrorKind.FULL) {
                throw e;
            }
        }
        CleanupReport deleted = manager.createCleanup().deleteBeforeExpiry(ids);
        try {
            return expiry.expireBackups(actor, ids, false);
        } catch (StoreException e) {
            throw new StoreException(
                    "Deleted " + deleted.deletedBytes()
                            + " bytes from the full repository, but cannot record the expiry yet."
                            + " A quota can take minutes to notice a deletion: repeat the command then, or name more backups."
                            + " The newest backup and failed uploads are not deleted without a record",
                    e);
        }
    }

    private static boolean haveExpired(List<BackupId> ids, CatalogState state) {
        return ids.stream()
                .allMatch(id -> state.expiredBackups().containsKey(id)
                        || state.cleanup().removedBackups().contains(id));
    }

    private Map<String, Object> adoptRepository(ApiRequest request) throws InterruptedException {
        ChangePrecondition precondition = new ChangePrecondition(catalog, request);
        if (!request.findParameter("confirmed").equals(Optional.of("true")) && manager.isOtherOwnerActive()) {
            throw new ApiException(
                    400,
                    "confirmation_required",
                    "The repository's owner is still writing to it, and an adoption would stop that cluster's backups."
                            + " If that is intended, add --yes (in the API, confirmed=true)");
        }
        CatalogState adopted = manager.adoptRepository(
                request.actor(),
                state -> precondition.isApplied(
                        state,
                        event -> event instanceof OwnershipEvents.RepositoryAdopted
                                || event instanceof OwnershipEvents.CloneDetected,
                        event -> event instanceof OwnershipEvents.RepositoryAdopted adoption
                                && catalog.writesFor(adoption.cluster())));
        return Map.of("adopted", true, "held", adopted.holds());
    }

    private Map<String, Boolean> discardUnlistedWriters(ApiRequest request) {
        RepositoryRepair.discardUnlistedWriters(catalog, request.actor());
        return Map.of("discarded", true);
    }

    private List<AuditLog.AuditEntry> readAuditLog(ApiRequest request) {
        if (request.context().header(ChangePrecondition.POSITION_QUERY_HEADER) == null) {
            manager.getRepository().checkMounted();
        }
        return AuditLog.readEntries(
                catalog,
                request.getNumber("limit", AuditLog.DEFAULT_LIMIT),
                request.getNumber("before", Long.MAX_VALUE));
    }
}
