package io.schemafence.manager.restore.data;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.schemafence.manager.restore.plan.TablePlans;
import io.schemafence.manager.restore.ring.RangeAssignment;
import io.schemafence.protocol.agent.AssignedRanges;
import io.schemafence.protocol.agent.ImportTablesRequest;
import io.schemafence.protocol.agent.KeyspaceStagingPlan;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.fill.DescribeRingRequest;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.pack.Blobs;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Builds the requests with which agents load a restore's tables. All nodes' plans share the table definitions. */
public final class LoadRequests {
    private record KeyspacePair(String source, String target) {}

    private final Map<KeyspacePair, KeyspaceStagingPlan> keyspacePlans = new LinkedHashMap<>();
    private final Map<KeyspacePair, KeyspaceStagingPlan> compressedPlans = new HashMap<>();
    private final RestoreId id;
    private final RestorePlan plan;
    private final List<Long> cutTokens;
    private final Map<String, KeyspaceDefinition> keyspaces;

    public LoadRequests(RestoreId id, RestorePlan plan) {
        this.id = id;
        this.plan = plan;
        cutTokens = plan.getNodesList().stream()
                .filter(node -> plan.hasShuffle())
                .flatMap(node -> node.getTokensList().stream())
                .sorted()
                .toList();
        keyspaces = Maps.uniqueIndex(plan.getKeyspacesList(), KeyspaceDefinition::getName);
        Map<KeyspacePair, KeyspaceStagingPlan.Builder> builders = new LinkedHashMap<>();
        for (TablePlan table : plan.getSchemaOnly() ? List.<TablePlan>of() : plan.getTablesList()) {
            builders.computeIfAbsent(
                            new KeyspacePair(
                                    table.getSourceKeyspace(), table.getTarget().getKeyspace()),
                            pair -> KeyspaceStagingPlan.newBuilder().setSourceKeyspace(pair.source()))
                    .addTableDefinitions(table.getTarget().toBuilder()
                            .setId(table.getSourceId())
                            .build()
                            .toByteString());
        }
        builders.forEach((pair, builder) -> keyspacePlans.put(pair, builder.build()));
    }

    /** Returns the target keyspaces that get rows. */
    public List<DescribeRingRequest.Keyspace> listKeyspaces() {
        Set<String> needingAllReplicas =
                Set.copyOf(TablePlans.getKeyspaceNames(TablePlans.filterNeedingAllReplicas(plan)));
        return keyspacePlans.keySet().stream()
                .map(KeyspacePair::target)
                .distinct()
                .map(name -> DescribeRingRequest.Keyspace.newBuilder()
                        .setName(name)
                        .setNeedsAllReplicas(needingAllReplicas.contains(name))
                        .putAllPlannedReplication(getReplication(name))
                        .build())
                .toList();
    }

    public StagingPlan createStagingPlan(HostId hostId, RangeAssignment assignment, long maxBytesPerSecond) {
        StagingPlan.Builder staging = StagingPlan.newBuilder()
                .setRestoreId(id.value())
                .setRootManifest(plan.getRootManifest())
                .setAssignmentId(assignment.computeId())
                .setMaxBytesPerSecond(maxBytesPerSecond)
                .addAllBatches(plan.getShuffle().getBatchesList())
                .addAllSliceTokens(plan.getShuffle().getSliceTokensList())
                .addAllCutTokens(cutTokens)
                .setRestoreBytesPerSecond(plan.getMaxBytesPerSecond())
                .setAllowIncomplete(plan.getAllowIncomplete())
                .setCounterSalt(plan.getCounterSalt())
                .setStagingKey(plan.getStagingKey())
                .setIsolateTableFailures(TablePlans.filterByAction(plan, TablePlan.Action.REPLACE)
                        .isEmpty())
                .addAssignedRanges(AssignedRanges.getDefaultInstance());
        plan.getTablesList().stream()
                .filter(TablePlan::getKeepsImports)
                .forEach(table -> staging.addResumedTableIds(table.getTarget().getId()));
        Map<String, Integer> rangeIndexes = new HashMap<>();
        for (RangeAssignment.Part part : assignment.parts()) {
            part.keyspaces().forEach(keyspace -> rangeIndexes.put(keyspace, staging.getAssignedRangesCount()));
            staging.addAssignedRangesBuilder().addAllRanges(TokenRanges.toRanges(part.ranges()));
        }
        keyspacePlans.forEach((pair, keyspace) -> staging.addKeyspaces(
                compressedPlans.computeIfAbsent(pair, unused -> compressDefinitions(keyspace)).toBuilder()
                        .setAssignedRangesIndex(rangeIndexes.getOrDefault(pair.target(), 0))));
        Optional.ofNullable(plan.getOnlySourcesMap().get(hostId.toString()))
                .ifPresent(source ->
                        staging.setOnlySourceHostId(HostId.parse(source).toBytes()));
        return staging.build();
    }

    /** Returns the request that lets a node import {@code tables}, which exist at {@code epoch}. */
    public ImportTablesRequest createImportRequest(List<TablePlan> tables, Epoch epoch) {
        ImportTablesRequest.Builder request =
                ImportTablesRequest.newBuilder().setRestoreId(id.value()).setEpoch(epoch.value());
        tables.forEach(table -> request.addTablesBuilder()
                .setSourceTableId(table.getSourceId())
                .setTargetTableId(table.getTarget().getId())
                .setRequiresFillMark(table.getAction() != TablePlan.Action.MERGE));
        return request.build();
    }

    private static KeyspaceStagingPlan compressDefinitions(KeyspaceStagingPlan keyspace) {
        return keyspace.toBuilder()
                .clearTableDefinitions()
                .setCompressedDefinitions(ByteString.copyFrom(Blobs.compress(keyspace.toByteArray())))
                .build();
    }

    private Map<String, String> getReplication(String keyspace) {
        return requireNonNull(keyspaces.get(keyspace)).getReplicationMap();
    }

    RestorePlan getPlan() {
        return plan;
    }

    RestoreId getRestoreId() {
        return id;
    }

    int getTableCount() {
        return plan.getTablesCount();
    }
}
