package io.schemafence.manager.backup;

import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.coverage.UncountedReplica;
import java.util.List;

/**
 * What a backup would do now.
 *
 * @param tables the selected {@code keyspace.table} names
 * @param nodes the addresses of the nodes that would be saved
 * @param missingNodes the addresses of the other members
 * @param coverage what the reachable nodes would give
 * @param uncountedReplicas the reachable nodes that may lack data
 */
public record BackupPlan(
        List<String> tables,
        List<String> nodes,
        List<String> missingNodes,
        Coverage coverage,
        List<UncountedReplica> uncountedReplicas) {}
