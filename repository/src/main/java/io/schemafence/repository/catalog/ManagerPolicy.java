package io.schemafence.repository.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of one manager's configuration that decides what may expire, and what continuous backup stores.
 *
 * @param published false for a manager that is known only by its heartbeat, or by records of format 1 or from before a repair
 * @param retention null keeps every backup
 * @param log null unless continuous backup is enabled
 */
public record ManagerPolicy(
        boolean published,
        @Nullable RetentionPolicy retention,
        List<String> scheduleNames,
        @Nullable LogPolicy log) {
    /** The name of the policy that a repair adds. It keeps every backup until an operator removes it. */
    public static final String REPAIR_NAME = "catalog-repair";

    public static final ManagerPolicy UNPUBLISHED = new ManagerPolicy(false, null, List.of());

    /** No manager's name has this character, so no manager can replace an inherited policy. */
    public static final String INHERITED_SEPARATOR = "@";

    public ManagerPolicy {
        scheduleNames = scheduleNames.stream().sorted().toList();
    }

    /** Creates a policy without continuous backup. */
    public ManagerPolicy(boolean published, @Nullable RetentionPolicy retention, List<String> scheduleNames) {
        this(published, retention, scheduleNames, null);
    }

    /** Returns whether the policy {@code name} dates from before an adoption. */
    public static boolean isInheritedName(String name) {
        return name.contains(INHERITED_SEPARATOR);
    }

    /** Returns the name under which a policy applies after the adoption at catalog {@code position}. */
    static String toInheritedName(String name, long position) {
        return isInheritedName(name) || name.equals(REPAIR_NAME) ? name : name + INHERITED_SEPARATOR + position;
    }
}
