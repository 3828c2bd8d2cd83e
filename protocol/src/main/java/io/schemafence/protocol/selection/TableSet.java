package io.schemafence.protocol.selection;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The table names that match one of {@code includes} and none of {@code excludes}. Sets are compared over all possible
 * names, so a comparison needs no schema and stays true when tables are created.
 */
public record TableSet(List<String> includes, List<String> excludes) {
    /** The glob of every table. */
    public static final String ALL_TABLES = "*.*";

    public TableSet {
        includes = includes.stream()
                .map(glob -> glob.equals("*") ? ALL_TABLES : glob)
                .toList();
        excludes = List.copyOf(excludes);
    }

    public static TableSet of(TableSelection selection) {
        return new TableSet(
                selection.includes().isEmpty() ? List.of(ALL_TABLES) : selection.includes(), selection.excludes());
    }

    public static TableSet of(String glob) {
        return new TableSet(List.of(glob), List.of());
    }

    public TableSet subtractGlobs(Collection<String> globs) {
        return new TableSet(
                includes, Stream.concat(excludes.stream(), globs.stream()).toList());
    }

    /** Returns true only if the set holds no name. */
    public boolean isEmpty() {
        return includes.stream().allMatch(this::isExcluded);
    }

    /** Returns false only if no name is in both sets. */
    public boolean mayOverlap(TableSet other) {
        Predicate<String> isCandidate = glob -> !isExcluded(glob) && !other.isExcluded(glob);
        List<String> otherGlobs = other.includes.stream().filter(isCandidate).toList();
        return includes.stream()
                .filter(isCandidate)
                .anyMatch(glob -> otherGlobs.stream().anyMatch(otherGlob -> Globs.mayOverlap(glob, otherGlob)));
    }

    /** Returns true only if each name of this set is in one of {@code union}. It can be false although that holds. */
    public boolean isSubsetOf(List<TableSet> union) {
        Map<String, Boolean> resultsByGlob = new HashMap<>();
        return includes.stream().allMatch(glob -> isCovered(glob, union, resultsByGlob));
    }

    /** A glob is covered by a set that includes it, if each exclude of that set that overlaps it is covered in turn. */
    private boolean isCovered(String glob, List<TableSet> union, Map<String, Boolean> resultsByGlob) {
        // The provisional result ends a cycle.
        Boolean known = resultsByGlob.putIfAbsent(glob, false);
        if (known != null) {
            return known;
        }
        boolean covered = isExcluded(glob)
                || union.stream()
                        .anyMatch(set -> containsGlob(set.includes, glob)
                                && !set.isExcluded(glob)
                                && set.excludes.stream()
                                        .allMatch(exclude -> !Globs.mayOverlap(exclude, glob)
                                                || isCovered(exclude, union, resultsByGlob)));
        resultsByGlob.put(glob, covered);
        return covered;
    }

    private boolean isExcluded(String glob) {
        return containsGlob(excludes, glob);
    }

    private static boolean containsGlob(List<String> globs, String inner) {
        return globs.stream().anyMatch(outer -> Globs.matchesGlob(outer, inner));
    }
}
