package io.schemafence.repository.catalog;

import io.schemafence.protocol.selection.TableSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The selected tables that a backup does not hold whole. Only these exceptions are stored, and at most {@link
 * #MAX_GLOB_COUNT} of them: beyond that, tables are widened to their keyspace, and keyspaces to all tables. So a table
 * that matches no glob is restorable, and the root manifest has the exact result of the others.
 *
 * @param reasonsByGlob by {@code keyspace.table}, {@code keyspace.*}, {@code *.*}, or an include glob that matched no table
 */
public record UnrestorableTables(Map<String, ReasonCode> reasonsByGlob) {
    static final int MAX_GLOB_COUNT = 128;

    /** Of two reasons for one glob, a transient one must cause a retry, and an unfinished restore must hide no other. */
    private static final BinaryOperator<ReasonCode> REASON_MERGER =
            BinaryOperator.minBy(Comparator.comparing((ReasonCode code) -> !code.isTransient())
                    .thenComparing(code -> code == ReasonCode.RESTORE_UNFINISHED)
                    .thenComparing(Comparator.naturalOrder()));

    public static final UnrestorableTables NONE = new UnrestorableTables(Map.of());

    public UnrestorableTables {
        reasonsByGlob = Collections.unmodifiableMap(widenToLimit(reasonsByGlob));
    }

    public static UnrestorableTables ofAllTables(ReasonCode reason) {
        return new UnrestorableTables(Map.of(TableSet.ALL_TABLES, reason));
    }

    public Set<String> getGlobs() {
        return reasonsByGlob.keySet();
    }

    public boolean isEmpty() {
        return reasonsByGlob.isEmpty();
    }

    public boolean hasTransientReason() {
        return reasonsByGlob.values().stream().anyMatch(ReasonCode::isTransient);
    }

    /** Returns the reason that applies to all of {@code glob}: its own, its keyspace's, or that of all tables. */
    public Optional<ReasonCode> findReason(String glob) {
        return isEmpty()
                ? Optional.empty()
                : Stream.of(glob, widenToKeyspace(glob), TableSet.ALL_TABLES)
                        .map(reasonsByGlob::get)
                        .filter(Objects::nonNull)
                        .reduce(REASON_MERGER);
    }

    /** Returns the union of both. */
    public UnrestorableTables merge(UnrestorableTables other) {
        Map<String, ReasonCode> merged = new HashMap<>(reasonsByGlob);
        other.reasonsByGlob.forEach((glob, reason) -> merged.merge(glob, reason, REASON_MERGER));
        return new UnrestorableTables(merged);
    }

    /** Returns all tables, under one of these reasons. There must be one. */
    public UnrestorableTables widenToAllTables() {
        return ofAllTables(mergeReasons(reasonsByGlob.values()));
    }

    private static Map<String, ReasonCode> widenToLimit(Map<String, ReasonCode> exact) {
        Map<String, ReasonCode> reasons = new TreeMap<>(exact);
        Map<String, List<String>> globsByKeyspace = reasons.keySet().stream()
                .collect(Collectors.groupingBy(UnrestorableTables::widenToKeyspace, TreeMap::new, Collectors.toList()));
        for (List<String> globs : globsByKeyspace.values().stream()
                .sorted(Comparator.comparingInt(group -> -group.size()))
                .toList()) {
            if (reasons.size() > MAX_GLOB_COUNT) {
                globs.forEach(reasons::remove);
                reasons.put(
                        widenToKeyspace(globs.get(0)),
                        mergeReasons(globs.stream().map(exact::get).toList()));
            }
        }
        return reasons.size() > MAX_GLOB_COUNT || reasons.containsKey(TableSet.ALL_TABLES)
                ? Map.of(TableSet.ALL_TABLES, mergeReasons(exact.values()))
                : reasons;
    }

    private static String widenToKeyspace(String glob) {
        return glob.contains(".") ? glob.substring(0, glob.indexOf('.')) + ".*" : TableSet.ALL_TABLES;
    }

    private static ReasonCode mergeReasons(Collection<ReasonCode> reasons) {
        return reasons.stream().reduce(REASON_MERGER).orElseThrow();
    }
}
