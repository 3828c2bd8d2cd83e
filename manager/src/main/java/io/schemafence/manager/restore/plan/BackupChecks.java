package io.schemafence.manager.restore.plan;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.KeyspaceCoverage;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.coverage.SavedCoverageCache;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** Checks that the backup holds the selected tables whole, and in a form that the target reads. */
final class BackupChecks {
    private final RestoreSource source;
    private final RestoreRequest request;
    private final Findings findings;
    private final SavedCoverageCache savedCoverage;
    private final Set<ByteString> unfinishedTableIds;

    BackupChecks(RestoreSource source, RestoreRequest request, Findings findings) {
        this.source = source;
        this.request = request;
        this.findings = findings;
        savedCoverage = new SavedCoverageCache(source.root());
        unfinishedTableIds = source.root().getTableProblemsList().stream()
                .filter(problem -> problem.getKind() == TableProblem.Kind.RESTORE_IN_PROGRESS)
                .map(TableProblem::getTableId)
                .collect(toSet());
    }

    /** Returns whether the request is an undo that brings {@code table} back as unfinished as it was when it was replaced. */
    boolean staysUnfinished(TableDefinition table) {
        return keepsMarks() && unfinishedTableIds.contains(table.getId());
    }

    private boolean keepsMarks() {
        return source.isSafetyBackup()
                && request.hasOption(RestoreOption.REPLACE)
                && !request.hasOption(RestoreOption.SCHEMA_ONLY)
                && !request.hasOption(RestoreOption.ALLOW_INCOMPLETE);
    }

    void checkCompatibility(RestoreTarget target) {
        if (!source.root().getPartitioner().equals(target.schema().getPartitioner())) {
            findings.addProblem("The backup's partitioner is " + source.root().getPartitioner()
                    + ", but the target's is " + target.schema().getPartitioner());
        }
        for (SavedNode node : source.root().getNodesList()) {
            target.cassandraVersions().stream()
                    .filter(version ->
                            Arrays.compare(parseRelease(version), parseRelease(node.getCassandraVersion())) < 0)
                    .forEach(version -> findings.addProblem("The backup was written by Cassandra "
                            + node.getCassandraVersion() + ", but the target runs the older " + version));
        }
    }

    void checkTables(List<TableDefinition> tables) {
        checkCoverage(tables.stream().map(TableDefinition::getKeyspace).collect(toSet()));
        Set<ByteString> tableIds = tables.stream().map(TableDefinition::getId).collect(toSet());
        source.root().getTableProblemsList().stream()
                .filter(problem -> tableIds.contains(problem.getTableId()))
                .forEach(this::checkProblem);
        tables.forEach(this::checkDamage);
        if (!source.root().hasSchema()) {
            // Without a schema, the backup may not know the tables that its nodes have omitted.
            TableSelection saved = SourceSelection.getSavedSelection(source.root());
            tables.forEach(table -> saved.findExcludeInOtherCase(table.getKeyspace(), table.getName())
                    .ifPresent(glob -> reportIncomplete("Table " + TableName.of(table) + ": the backup's exclude glob "
                            + glob + " matches it in another case")));
        }
    }

    /** Reports the requested tables that the backup's schema lacks because of another restore. */
    void checkAbsentTables() {
        TableSelection requested = request.toSelection();
        source.root().getTableProblemsList().stream()
                .filter(problem -> problem.getKind() == TableProblem.Kind.DROPPED_BY_RESTORE
                        && requested.matches(problem.getKeyspace(), problem.getTable()))
                .forEach(this::checkProblem);
    }

    private void checkDamage(TableDefinition table) {
        Set<HostId> hostIds = source.damage().getDamagedHosts(TableId.fromBytes(table.getId()));
        if (hostIds.isEmpty()) {
            return;
        }
        String description = "Table " + TableName.of(table) + " is damaged in this backup, on the nodes " + hostIds;
        boolean hasQuorum = savedCoverage
                .findRangesAtRisk(table.getKeyspace(), TableId.fromBytes(table.getId()), hostIds)
                .isEmpty();
        if (hasQuorum && !request.hasOption(RestoreOption.OWN_FILES)) {
            findings.addWarning(description + "; the other replicas hold every write that a quorum acknowledged");
        } else if (!hasQuorum && request.hasOption(RestoreOption.ALLOW_INCOMPLETE)) {
            findings.addWarning(description
                    + "; it gets the rows of the readable files, so rows are missing and deleted ones can return");
        } else {
            findings.addProblem(description + "; use another backup or --exclude it"
                    + (hasQuorum ? "" : ", or restore its readable files with --allow-incomplete"));
        }
    }

    private void checkCoverage(Set<String> keyspaces) {
        for (KeyspaceCoverage coverage : source.root().getKeyspaceCoverageList()) {
            List<String> affected = coverage.getKeyspacesList().stream()
                    .filter(keyspaces::contains)
                    .toList();
            if (coverage.getLevel() == CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT && !affected.isEmpty()) {
                reportIncomplete(
                        "The backup lacks a quorum of replicas of the keyspaces " + affected + " in the token ranges "
                                + coverage.getRangesAtRiskList().stream()
                                        .map(range -> "(" + range.getStart() + ", " + range.getEnd() + "]")
                                        .collect(joining(", ")));
            }
        }
    }

    private void checkProblem(TableProblem problem) {
        String description =
                "Table " + new TableName(problem.getKeyspace(), problem.getTable()) + ": " + problem.getDetail();
        if (problem.getKind() == TableProblem.Kind.HEADER_MISMATCH) {
            // With a chosen schema, every header is checked again.
            if (request.schemaFrom() == null) {
                findings.addProblem(description);
            }
        } else if (problem.getKind() == TableProblem.Kind.RESTORE_IN_PROGRESS && keepsMarks()) {
            findings.addWarning(description + "; it stays marked as incomplete");
        } else if (problem.getPreventsRestore()) {
            reportIncomplete(description);
        } else if (request.hasOption(RestoreOption.OWN_FILES)) {
            findings.addProblem(description + "; restore it without --own-files");
        } else if (problem.getKind() != TableProblem.Kind.OMITTED_FROM_POINT) {
            findings.addWarning(description);
        }
    }

    private void reportIncomplete(String description) {
        findings.reportIncomplete(description, request);
    }

    /** Returns the major and minor version, which decide the SSTable format. */
    private static int[] parseRelease(String version) {
        return Splitter.onPattern("\\D+")
                .splitToStream(version)
                .limit(2)
                .mapToInt(Integer::parseInt)
                .toArray();
    }
}
