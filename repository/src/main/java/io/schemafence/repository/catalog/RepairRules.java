package io.schemafence.repository.catalog;

import com.google.common.collect.Sets;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.WriterId;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Validates and applies the records of repairs. */
final class RepairRules {
    private static final Reason REPAIRED =
            new Reason(ReasonCode.REPOSITORY_ERROR, "The catalog lost records and was repaired while the backup ran");

    private RepairRules() {}

    static void applyRepair(Transition next, RepairEvents.CatalogRepaired event) {
        BackupRules.endAllWriters(next, REPAIRED);
        // A lost record can have changed a policy, so nothing expires until each manager has published its own again.
        next.managerPolicies.replaceAll((name, policy) -> ManagerPolicy.UNPUBLISHED);
        // A lost record can also have been a hold or a pause, which only an operator knows.
        next.managerPolicies.put(ManagerPolicy.REPAIR_NAME, ManagerPolicy.UNPUBLISHED);
        // A lost record can have held the pins that connect two backups.
        next.graph = next.graph.connectAll(
                List.copyOf(Sets.union(next.backups.keySet(), next.expiredBackups.keySet())),
                next.sessions.closed().keySet());
        next.repairs = new RepairState(
                Stream.concat(next.repairs.recordHashes().stream(), Stream.of(next.log.sha256()))
                        .toList(),
                event.dismissedWitnesses(),
                event.unlistedWriters());
    }

    static void validateDiscard(CatalogState state, RepairEvents.WritersDiscarded event) {
        Set<WriterId> known = Sets.intersection(Set.copyOf(event.ids()), state.getKnownWriters());
        if (!known.isEmpty()) {
            throw new CatalogRefusalException(
                    Refusal.INVALID_REFERENCE, "Writers " + known + " have catalog records and cannot be discarded");
        }
    }

    static void applyDiscard(Transition next, RepairEvents.WritersDiscarded event) {
        for (WriterId id : event.ids()) {
            if (id instanceof SessionId sessionId) {
                next.sessions = next.sessions.removeSession(sessionId);
            } else {
                next.removedBackups.add((BackupId) id);
            }
        }
        next.repairs = new RepairState(
                next.repairs.recordHashes(),
                next.repairs.dismissedWitnesses(),
                next.repairs.unlistedWriters().stream()
                        .filter(id -> !event.ids().contains(id))
                        .toList());
    }
}
