package io.schemafence.manager.continuous;

import com.google.common.collect.Maps;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.LogPolicy;
import io.schemafence.repository.catalog.ManagerPolicy;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Combines the managers' published policies. No manager uses its own configuration, so all tell the agents the same. */
public final class LogPolicies {
    private LogPolicies() {}

    /** Returns the lowest base age, the longest window and all selections, or empty unless every manager has enabled continuous backup. */
    public static Optional<LogPolicy> combinePolicies(Map<String, ManagerPolicy> policiesByName) {
        if (!listDisablingManagers(policiesByName).isEmpty()) {
            return Optional.empty();
        }
        List<LogPolicy> policies = filterManagers(policiesByName).values().stream()
                .flatMap(policy -> Stream.ofNullable(policy.log()))
                .toList();
        // Sorted, because other selections start a new log, and a manager's name must not change them.
        List<TableSelection> selections = policies.stream()
                .flatMap(policy -> policy.selections().stream())
                .sorted(Comparator.comparing(TableSelection::toString))
                .toList();
        return policies.stream()
                .map(LogPolicy::baseAge)
                .min(Comparator.naturalOrder())
                .map(baseAge -> new LogPolicy(
                        baseAge, selections, findRetainedWindow(policiesByName).orElse(Duration.ZERO)));
    }

    /** Returns the longest window of any manager, or empty while the policy of one is unknown. */
    static Optional<Duration> findRetainedWindow(Map<String, ManagerPolicy> policiesByName) {
        Collection<ManagerPolicy> policies = filterManagers(policiesByName).values();
        return policies.stream()
                .map(policy ->
                        policy.log() == null ? Duration.ZERO : policy.log().window())
                .max(Comparator.naturalOrder())
                .filter(window -> policies.stream().allMatch(ManagerPolicy::published));
    }

    /** Returns the combined policy if it calls for recovery points. */
    public static Optional<LogPolicy> findPointPolicy(Map<String, ManagerPolicy> policiesByName) {
        return combinePolicies(policiesByName).filter(policy -> !policy.window().isZero());
    }

    /** Returns the managers that keep continuous backup off although another has enabled it. */
    public static List<String> listBlockingManagers(Map<String, ManagerPolicy> policiesByName) {
        List<String> names = listDisablingManagers(policiesByName);
        return names.size() < filterManagers(policiesByName).size() ? names : List.of();
    }

    private static List<String> listDisablingManagers(Map<String, ManagerPolicy> policiesByName) {
        return List.copyOf(Maps.filterValues(filterManagers(policiesByName), policy -> policy.log() == null)
                .keySet());
    }

    private static Map<String, ManagerPolicy> filterManagers(Map<String, ManagerPolicy> policiesByName) {
        return Maps.filterKeys(
                policiesByName,
                name -> !ManagerPolicy.isInheritedName(name) && !name.equals(ManagerPolicy.REPAIR_NAME));
    }
}
