package io.schemafence.manager.backup;

import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.UnrestorableTables;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.manifest.RootManifests;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Derives from a root manifest which selected tables are not restorable, and why. */
final class TableReasons {
    private static final int MAX_NAMED_COUNT = 10;

    private record Finding(String glob, ReasonCode code, String description) {}

    private final RootManifest manifest;
    private final boolean requireAllReplicas;
    private final CapturedMetadata metadata;
    private final TableSelection selection;
    private final List<Finding> findings = new ArrayList<>();

    /** Neither a table that was dropped during the backup nor a system table is considered. */
    TableReasons(RootManifest manifest, CapturedMetadata metadata, boolean requireAllReplicas) {
        this.manifest = manifest;
        this.requireAllReplicas = requireAllReplicas;
        this.metadata = metadata;
        selection = RootManifests.getSelection(manifest);
        addTableProblems();
        addCoverage();
        // A point's globs can be those of an old backup, whose tables have been dropped since.
        if (!BackupId.parse(manifest.getBackupId()).isPoint()) {
            metadata.findUnmatchedIncludes(selection)
                    .forEach(glob -> findings.add(
                            new Finding(glob, ReasonCode.NO_MATCHING_TABLES, metadata.describeUnmatchedInclude(glob))));
        }
    }

    /** Returns the reason that applies to all tables, or else the first, or empty if every table is restorable. */
    Optional<Reason> findReason() {
        List<String> descriptions =
                findings.stream().map(Finding::description).distinct().toList();
        return findings.stream()
                .findFirst()
                .map(first -> new Reason(
                        getUnrestorableTables().findReason(TableSet.ALL_TABLES).orElse(first.code()),
                        summarizeList(descriptions)));
    }

    UnrestorableTables getUnrestorableTables() {
        UnrestorableTables tables = findings.stream()
                .collect(Collectors.groupingBy(
                        Finding::code,
                        TreeMap::new,
                        Collectors.toMap(Finding::glob, Finding::code, (first, second) -> first)))
                .values()
                .stream()
                .map(UnrestorableTables::new)
                .reduce(UnrestorableTables.NONE, UnrestorableTables::merge);
        boolean affectsAll = !tables.isEmpty()
                && metadata.streamTables(selection)
                        .allMatch(table -> table.hasView()
                                || SystemKeyspaces.contains(table.getKeyspace())
                                || tables.findReason(table.getKeyspace() + "." + table.getName())
                                        .isPresent());
        return affectsAll ? tables.widenToAllTables() : tables;
    }

    static CoverageLevel getRequiredLevel(boolean requireAllReplicas) {
        return requireAllReplicas ? CoverageLevel.COVERAGE_LEVEL_ALL : CoverageLevel.COVERAGE_LEVEL_QUORUM;
    }

    /** A problem that does not prevent a restore removes one replica. */
    private void addTableProblems() {
        for (TableProblem problem : manifest.getTableProblemsList()) {
            boolean isUnknownTable = problem.getKeyspace().isEmpty();
            if ((problem.getPreventsRestore() || requireAllReplicas)
                    && (isUnknownTable
                            || problem.getKind() == TableProblem.Kind.DROPPED_BY_RESTORE
                            || metadata.findUserTable(problem.getTableId(), selection)
                                    .isPresent())) {
                String name = isUnknownTable
                        ? TableId.fromBytes(problem.getTableId()).toString()
                        : problem.getKeyspace() + "." + problem.getTable();
                findings.add(new Finding(
                        isUnknownTable ? TableSet.ALL_TABLES : name,
                        toReasonCode(problem),
                        "Table " + name + ": " + problem.getDetail()));
            }
        }
    }

    private static ReasonCode toReasonCode(TableProblem problem) {
        return switch (problem.getKind()) {
            case HEADER_MISMATCH -> ReasonCode.HEADER_MISMATCH;
            case TRUNCATED_DURING_SNAPSHOT -> ReasonCode.TRUNCATED_DURING_SNAPSHOT;
            case CORRUPT_SOURCE_FILE -> ReasonCode.CORRUPT_SOURCE_FILE;
            case RESTORE_IN_PROGRESS, DROPPED_BY_RESTORE -> ReasonCode.RESTORE_UNFINISHED;
            // Only an exclude glob omits a table without a node's report.
            case OMITTED_FROM_POINT ->
                problem.getHostId().isEmpty() && problem.getNodeBitmap().isEmpty()
                        ? ReasonCode.NO_MATCHING_TABLES
                        : ReasonCode.OMITTED_FROM_POINT;
            case DEFINITION_REJECTED -> ReasonCode.DEFINITION_REJECTED;
            case ACCORD_TABLE -> ReasonCode.ACCORD_TABLE;
            case UNFINISHED_TRANSACTIONS -> ReasonCode.UNFINISHED_TRANSACTIONS;
            // A dropped table never decides the status.
            case DROPPED_BEFORE_SNAPSHOT, KIND_UNSPECIFIED, UNRECOGNIZED -> ReasonCode.UNKNOWN;
        };
    }

    private void addCoverage() {
        CoverageLevel required = getRequiredLevel(requireAllReplicas);
        if (manifest.getCoverage().compareTo(required) >= 0) {
            return;
        }
        Set<String> userKeyspaces = metadata.listKeyspaces(selection).stream()
                .filter(keyspace -> !SystemKeyspaces.contains(keyspace))
                .collect(Collectors.toSet());
        List<String> keyspaces = manifest.getKeyspaceCoverageList().stream()
                .filter(coverage -> coverage.getLevel().compareTo(required) < 0)
                .flatMap(coverage -> coverage.getKeyspacesList().stream())
                .filter(userKeyspaces::contains)
                .toList();
        String description = describeCoverage(keyspaces);
        keyspaces.forEach(
                keyspace -> findings.add(new Finding(keyspace + ".*", ReasonCode.INSUFFICIENT_COVERAGE, description)));
        if (findings.isEmpty()) {
            findings.add(new Finding(TableSet.ALL_TABLES, ReasonCode.INSUFFICIENT_COVERAGE, description));
        }
    }

    private String describeCoverage(List<String> keyspaces) {
        List<String> missingNodes = manifest.getMissingNodesList().stream()
                .map(missing -> missing.getNode().getAddress() + ", " + missing.getReason())
                .toList();
        return (requireAllReplicas ? "Not every replica" : "Less than a quorum of replicas")
                + " was saved for keyspaces: " + summarizeList(keyspaces)
                + (missingNodes.isEmpty()
                        ? ". No node is missing; ranges may have moved during the backup"
                        : ". Missing nodes: " + summarizeList(missingNodes));
    }

    private static String summarizeList(List<String> elements) {
        return elements.stream().limit(MAX_NAMED_COUNT).collect(Collectors.joining("; "))
                + (elements.size() > MAX_NAMED_COUNT ? "; and " + (elements.size() - MAX_NAMED_COUNT) + " more" : "");
    }
}
