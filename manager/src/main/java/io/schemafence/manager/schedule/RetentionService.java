package io.schemafence.manager.schedule;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.manager.operation.ManagerLiveness;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.Heartbeats;
import io.schemafence.repository.catalog.ManagerPolicy;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.repository.retention.Expiry;
import io.schemafence.repository.retention.Retention;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Publishes this manager's policy in the catalog, and expires only what every manager's policy expires. A published policy
 * applies while its manager is down, until an operator removes it. Thread-safe.
 */
public final class RetentionService {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final Catalog catalog;
    private final Heartbeats heartbeats;
    private final Predicate<CatalogState> ownsRepository;
    private final String managerId;
    private final String managerName;
    private final ManagerPolicy policy;
    private volatile boolean published;

    public RetentionService(
            Catalog catalog,
            Heartbeats heartbeats,
            Predicate<CatalogState> ownsRepository,
            String managerId,
            ManagerPolicy policy) {
        this.catalog = catalog;
        this.heartbeats = heartbeats;
        this.ownsRepository = ownsRepository;
        this.managerId = managerId;
        this.policy = policy;
        managerName = Heartbeats.getManagerName(managerId);
    }

    /** Publishes the policy if this cluster owns the repository and it is due. Returns the delay before the next call. */
    @CanIgnoreReturnValue
    public Duration publishPolicy() {
        CatalogState state = catalog.getCachedState();
        if (isPublicationDue(state)) {
            state = catalog.appendIfPresent(
                    managerId,
                    current -> isPublicationDue(current)
                            ? Optional.of(new RetentionEvents.ManagerPolicyPublished(managerName, policy))
                            : Optional.empty());
        }
        if (policy.equals(state.managerPolicies().get(managerName))) {
            published = true;
        }
        return POLL_INTERVAL;
    }

    /** Returns whether the published policies expire a backup of {@code state}. */
    public boolean isExpiryDue(CatalogState state) {
        return policy.retention() != null
                && !Retention.selectExpired(state, policy.retention()).isEmpty();
    }

    /** Expires what every manager's policy expires, and returns the IDs. That is nothing while one has not published. */
    public List<BackupId> applyPolicies(String actor, boolean dryRun) {
        catalog.read();
        publishPolicy();
        return policy.retention() == null
                        || readPolicies(catalog.getCachedState()).containsValue(ManagerPolicy.UNPUBLISHED)
                ? List.of()
                : new Expiry(catalog).applyPolicy(actor, policy.retention(), dryRun);
    }

    /** Describes the managers' policies if they differ. One that is about to be published counts once it delays an expiry. */
    public Optional<String> findMismatch(CatalogState state) {
        if (!ownsRepository.test(state)) {
            return Optional.empty();
        }
        Map<String, ManagerPolicy> policies = isExpiryDue(state) ? readPolicies(state) : state.managerPolicies();
        if (policies.values().stream().map(ManagerPolicy::retention).distinct().count() <= 1) {
            return Optional.empty();
        }
        return Optional.of("Only what every manager's retention policy expires is expired, and they differ: "
                + policies.entrySet().stream()
                        .map(entry -> entry.getKey()
                                + describePolicy(entry.getKey(), entry.getValue())
                                + describeOrigin(entry.getKey()))
                        .collect(Collectors.joining("; ")));
    }

    /**
     * Removes the policy and the heartbeat of a manager. If it still runs, it publishes both again. The name of
     * an inherited policy must have its suffix, or a repeated request would remove a second policy.
     *
     * @param isApplied whether a state has the record of another attempt at this request
     * @throws CatalogRefusalException if no manager has that name
     */
    public void forgetManager(String actor, String name, Predicate<CatalogState> isApplied) {
        catalog.appendIfPresent(actor, state -> {
            if (isApplied.test(state)) {
                return Optional.empty();
            }
            Set<String> names = readPolicies(state).keySet();
            if (!names.contains(name)) {
                throw new CatalogRefusalException(
                        Refusal.NOT_FOUND, "No manager is named '" + name + "'; the managers are " + names);
            }
            return Optional.of(new RetentionEvents.ManagerPolicyRemoved(name));
        });
        removeHeartbeats(sender -> Heartbeats.getManagerName(sender).equals(name));
    }

    /** After an adoption, removes the heartbeats of the other managers that hold no lease. Running ones send theirs again. */
    public void forgetFormerManagers(CatalogState state) {
        removeHeartbeats(sender -> !sender.equals(managerId)
                && state.leases().values().stream()
                        .noneMatch(lease -> lease.managerId().equals(sender)));
    }

    private void removeHeartbeats(Predicate<String> senderFilter) {
        heartbeats.readVersions().keySet().stream().filter(senderFilter).forEach(heartbeats::removeSender);
    }

    private boolean isPublicationDue(CatalogState state) {
        ManagerPolicy stored = state.managerPolicies().get(managerName);
        // A process replaces a policy only once, so two processes with one name do not append records for ever.
        return state.owner() != null
                && (stored == null || !stored.published() || (!published && !stored.equals(policy)))
                && ownsRepository.test(state);
    }

    /** Returns the policies of {@code state} by name, with an unpublished one for each other manager that has a heartbeat. */
    public Map<String, ManagerPolicy> readPolicies(CatalogState state) {
        Map<String, ManagerPolicy> policies = new TreeMap<>(state.managerPolicies());
        policies.putIfAbsent(managerName, policy);
        heartbeats.readVersions().keySet().stream()
                .filter(ManagerLiveness::isOwnerSender)
                .forEach(sender -> policies.putIfAbsent(Heartbeats.getManagerName(sender), ManagerPolicy.UNPUBLISHED));
        return policies;
    }

    private static String describeOrigin(String name) {
        return ManagerPolicy.isInheritedName(name)
                ? " (from before an adoption; it applies until `schemafence retention forget " + name + "`)"
                : "";
    }

    private static String describePolicy(String name, ManagerPolicy policy) {
        if (name.equals(ManagerPolicy.REPAIR_NAME)) {
            return " keeps every backup, because the catalog has lost records (set any lost hold again, then run `schemafence retention forget "
                    + name + "`)";
        }
        if (policy.retention() != null) {
            return " keeps " + policy.retention();
        }
        return policy.published() ? " has no policy, and so keeps every backup" : " has not published its policy";
    }
}
