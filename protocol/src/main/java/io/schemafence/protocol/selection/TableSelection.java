package io.schemafence.protocol.selection;

import com.google.common.collect.Lists;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableGlobs;
import io.schemafence.protocol.input.InvalidInputException;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The tables that an operation applies to. A glob is matched, case-sensitively, against {@code keyspace.table}:
 * {@code *} matches any characters and {@code ?} matches one. Globs are kept sorted and distinct, so selections that
 * differ only in order are equal.
 *
 * @param includes a table must match one of these; empty selects every table
 * @param excludes a table must match none of these
 * @param alternatives empty unless this is a {@link #unite union}. A table must then match one of these, and the globs only
 *     summarize them
 */
public record TableSelection(List<String> includes, List<String> excludes, List<TableSelection> alternatives) {
    public static final TableSelection ALL = new TableSelection(List.of(), List.of());

    public static final int MAX_GLOB_COUNT = 1_000;
    private static final int MAX_GLOB_LENGTH = 512;

    public TableSelection {
        includes = normalizeGlobs("include", includes);
        excludes = normalizeGlobs("exclude", excludes);
        alternatives = List.copyOf(alternatives);
    }

    public TableSelection(List<String> includes, List<String> excludes) {
        this(includes, excludes, List.of());
    }

    /** Returns the selection that a message has in these three fields. */
    public static TableSelection parse(List<String> includes, List<String> excludes, List<TableGlobs> alternatives) {
        return new TableSelection(
                includes,
                excludes,
                Lists.transform(
                        alternatives, globs -> new TableSelection(globs.getIncludesList(), globs.getExcludesList())));
    }

    /** Returns the selection of exactly the tables that one of {@code selections} has. None of these may be a union. */
    public static TableSelection unite(List<TableSelection> selections) {
        if (selections.size() == 1 || selections.contains(ALL)) {
            return selections.size() == 1 ? selections.get(0) : ALL;
        }
        List<String> includes = selections.stream()
                .flatMap(selection -> selection.includes.stream())
                .distinct()
                .toList();
        boolean listsIncludes = includes.size() <= MAX_GLOB_COUNT
                && selections.stream().noneMatch(selection -> selection.includes.isEmpty());
        return new TableSelection(
                listsIncludes ? includes : List.of(),
                selections.get(0).excludes.stream()
                        .filter(glob -> selections.stream().allMatch(selection -> selection.excludes.contains(glob)))
                        .toList(),
                selections);
    }

    /** Returns the {@code alternatives} for a message. */
    public List<TableGlobs> describeAlternatives() {
        return alternatives.stream()
                .map(selection -> TableGlobs.newBuilder()
                        .addAllIncludes(selection.includes)
                        .addAllExcludes(selection.excludes)
                        .build())
                .toList();
    }

    /** Returns the selections whose union this is, or else this one. */
    public List<TableSelection> listParts() {
        return alternatives.isEmpty() ? List.of(this) : alternatives;
    }

    public boolean isWholeCluster() {
        return includes.isEmpty() && excludes.isEmpty() && alternatives.isEmpty();
    }

    public boolean matches(String keyspace, String table) {
        if (isWholeCluster()) {
            return true;
        }
        return matchesName(keyspace + "." + table);
    }

    /**
     * Like {@link #matches}, but traces and compression dictionaries hold values of any table. A selection of only some
     * tables therefore has their rows only if an include glob names their keyspace. No restore reads them.
     */
    public boolean selectsRows(String keyspace, String table) {
        if (!alternatives.isEmpty()) {
            return alternatives.stream().anyMatch(selection -> selection.selectsRows(keyspace, table));
        }
        boolean holdsValuesOfOtherTables = keyspace.equals("system_traces")
                || (keyspace.equals("system_distributed") && table.equals("compression_dictionaries"));
        return matches(keyspace, table)
                && (!holdsValuesOfOtherTables
                        || isWholeCluster()
                        || includes.stream()
                                .anyMatch(glob ->
                                        glob.startsWith(keyspace) && Globs.matchesGlob(glob, keyspace + "." + table)));
    }

    /** Like {@link #matches}, for a {@code keyspace.table}. */
    public boolean matchesName(String name) {
        return alternatives.isEmpty()
                ? (includes.isEmpty() || matchesAnyGlob(includes, name)) && !matchesAnyGlob(excludes, name)
                : alternatives.stream().anyMatch(selection -> selection.matchesName(name));
    }

    /** A view holds the rows of its base table, so it is selected only together with that table. */
    public boolean matchesDefinition(TableDefinition table) {
        if (!alternatives.isEmpty()) {
            return alternatives.stream().anyMatch(selection -> selection.matchesDefinition(table));
        }
        return selectsRows(table.getKeyspace(), table.getName())
                && (!table.hasView()
                        || matches(table.getKeyspace(), table.getView().getBaseTableName()));
    }

    /** Refuses an exclude glob with white space, a quote or a comma. Stored selections may have one. */
    public TableSelection checkExcludeSyntax() {
        for (String glob : excludes) {
            if (glob.matches("(?s).*[\\s'\",].*")) {
                throw new InvalidInputException("exclude glob '" + glob
                        + "' cannot match any keyspace.table name: write it without white space, quotes or commas");
            }
        }
        return this;
    }

    /**
     * Returns an exclude glob that matches a selected table only if case is ignored. Neither the log nor a backup stores such a
     * table, because the glob may mean it. An include glob with its exact name shows that it does not.
     */
    public Optional<String> findExcludeInOtherCase(String keyspace, String table) {
        if (!alternatives.isEmpty()) {
            return alternatives.stream()
                    .filter(selection -> selection.matches(keyspace, table))
                    .map(selection -> selection.findExcludeInOtherCase(keyspace, table))
                    .reduce((first, second) -> second.isEmpty() ? second : first)
                    .orElse(Optional.empty());
        }
        return excludes.stream()
                .filter(glob -> matchesOnlyInOtherCase(glob, keyspace + "." + table))
                .findFirst();
    }

    private boolean matchesOnlyInOtherCase(String excludeGlob, String name) {
        return Globs.matchesGlob(excludeGlob.toLowerCase(Locale.ROOT), name.toLowerCase(Locale.ROOT))
                && matchesName(name)
                && !includes.contains(name);
    }

    /** Returns the exclude globs that match some of {@code qualifiedNames} only if case is ignored. */
    public List<String> findExcludesWithWrongCase(Collection<String> qualifiedNames) {
        return excludes.stream()
                .filter(glob -> qualifiedNames.stream().noneMatch(name -> Globs.matchesGlob(glob, name)))
                .filter(glob -> qualifiedNames.stream().anyMatch(name -> matchesOnlyInOtherCase(glob, name)))
                .toList();
    }

    /** Refuses each glob of {@link #findExcludesWithWrongCase}. */
    public void checkExcludeCase(Collection<String> qualifiedNames) {
        List<String> globs = findExcludesWithWrongCase(qualifiedNames);
        if (!globs.isEmpty()) {
            throw new InvalidInputException("No table matches the exclude glob " + globs.get(0)
                    + ", and a table whose name differs only in case is not excluded. Correct the glob (Cassandra stores"
                    + " unquoted names in lower case), or remove it if its table was dropped");
        }
    }

    /** Returns false only if no table of {@code keyspace} can be selected or can match an exclude glob. */
    public boolean mayMatchKeyspace(String keyspace) {
        String namePrefix = keyspace + ".";
        return includes.isEmpty()
                || Stream.concat(includes.stream(), excludes.stream())
                        .map(glob -> glob.substring(0, (glob.replace('?', '*') + '*').indexOf('*')))
                        .anyMatch(globPrefix -> globPrefix.startsWith(namePrefix) || namePrefix.startsWith(globPrefix));
    }

    /** Returns the include globs that match {@code qualifiedName}, a {@code keyspace.table}. */
    public List<String> findMatchingIncludes(String qualifiedName) {
        return includes.stream()
                .filter(glob -> Globs.matchesGlob(glob, qualifiedName))
                .toList();
    }

    /** Returns the include globs that match none of {@code qualifiedNames}, each a {@code keyspace.table}. */
    public List<String> findUnmatchedIncludes(Collection<String> qualifiedNames) {
        return includes.stream()
                .filter(glob -> qualifiedNames.stream().noneMatch(name -> Globs.matchesGlob(glob, name)))
                .toList();
    }

    private static List<String> normalizeGlobs(String field, List<String> globs) {
        if (globs.size() > MAX_GLOB_COUNT) {
            throw new InvalidInputException(field + " has " + globs.size() + " globs; the limit is " + MAX_GLOB_COUNT);
        }
        for (String glob : globs) {
            if (glob.length() > MAX_GLOB_LENGTH) {
                throw new InvalidInputException(
                        field + " glob has " + glob.length() + " characters; the limit is " + MAX_GLOB_LENGTH);
            }
            if (glob.chars().noneMatch(character -> ".*?".indexOf(character) >= 0)) {
                throw new InvalidInputException(field + " glob '" + glob
                        + "' cannot match any keyspace.table name; a whole keyspace is written KEYSPACE.*");
            }
        }
        return globs.stream().distinct().sorted().toList();
    }

    private static boolean matchesAnyGlob(List<String> globs, String name) {
        return globs.stream().anyMatch(glob -> Globs.matchesGlob(glob, name));
    }
}
