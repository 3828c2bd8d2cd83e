package io.schemafence.manager.restore.shuffle;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.schemafence.protocol.id.HostId;
import java.util.Collections;
import java.util.Comparator;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Finds the targets that reach the manager but not their readers. A restore treats them like nodes that are down. */
public final class IsolatedTargets {
    private IsolatedTargets() {}

    /**
     * Attributes each failed connection to the one of its two nodes that has more of them, and to the target if they have equally
     * many. A node that is cut off in both directions is blamed by healthy targets, which therefore do not count as isolated.
     *
     * @param failedReaders by target, the readers that have failed it for longer than their replacement takes
     * @param isDispensable tells whether the restore can complete without some nodes
     */
    public static Set<HostId> selectIsolatedTargets(
            SetMultimap<HostId, HostId> failedReaders, Predicate<Set<HostId>> isDispensable) {
        SetMultimap<HostId, HostId> remaining = HashMultimap.create(failedReaders);
        Set<HostId> isolated = new TreeSet<>();
        while (!remaining.isEmpty()) {
            Multiset<HostId> failureCounts = HashMultiset.create(remaining.keys());
            failureCounts.addAll(remaining.values());
            HostId node = Collections.max(
                    failureCounts.elementSet(),
                    Comparator.<HostId>comparingInt(failureCounts::count)
                            .thenComparing(remaining::containsKey)
                            .thenComparing(Comparator.naturalOrder()));
            if (remaining.containsKey(node) && isDispensable.test(Sets.union(isolated, Set.of(node)))) {
                isolated.add(node);
            }
            remaining
                    .entries()
                    .removeIf(failure ->
                            failure.getKey().equals(node) || failure.getValue().equals(node));
        }
        return isolated;
    }
}
