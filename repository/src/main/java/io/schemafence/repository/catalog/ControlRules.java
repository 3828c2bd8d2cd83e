package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.OperationId;
import org.jspecify.annotations.Nullable;

/** Validates and applies the records that change leases and operator settings. */
final class ControlRules {
    private ControlRules() {}

    static void validateTakeover(CatalogState state, ControlEvents.LeaseAcquired event) {
        Lease lease = getLease(state, event.id());
        if (lease.generation() != event.expectedGeneration()) {
            throw createLeaseRefusal(event.id(), lease);
        }
    }

    static void applyTakeover(Transition next, ControlEvents.LeaseAcquired event) {
        next.grantLease(event.id(), event.managerId());
    }

    static void applyPause(Transition next, ControlEvents.SchedulePauseChanged event) {
        next.schedulePaused = event.paused();
    }

    static void applyRateLimit(Transition next, ControlEvents.RateLimitChanged event) {
        next.rateLimitBytesPerSecond = event.bytesPerSecond();
    }

    /** Refuses unless the operation runs, and, if {@code managerId} is not null, under that manager's lease. */
    static void checkLease(CatalogState state, OperationId id, @Nullable String managerId) {
        Lease lease = getLease(state, id);
        if (managerId != null && !lease.managerId().equals(managerId)) {
            throw createLeaseRefusal(id, lease);
        }
    }

    private static Lease getLease(CatalogState state, OperationId id) {
        return state.findLease(id)
                .orElseThrow(() -> new CatalogRefusalException(
                        Refusal.NOT_RUNNING, "Operation " + id.value() + " is not running"));
    }

    private static CatalogRefusalException createLeaseRefusal(OperationId id, Lease lease) {
        return new CatalogRefusalException(
                Refusal.LEASE_LOST, "Manager " + lease.managerId() + " has taken over operation " + id.value());
    }
}
