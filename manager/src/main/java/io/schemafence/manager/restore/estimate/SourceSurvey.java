package io.schemafence.manager.restore.estimate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.protocol.agent.DescribeSourceRequest;
import io.schemafence.protocol.agent.SourceDescription;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Has the target's agents describe each saved node once. It runs on the event loop, beside the other checks. */
final class SourceSurvey {
    private static final int CALLS_PER_AGENT = 4;

    /** Up to this many tables, each is searched for expired rows on several saved nodes. */
    private static final int MAX_UNDIVIDED_TABLE_COUNT = 64;

    private static final int EXAMINED_REPLICA_COUNT = 3;

    private final CompletableFuture<SourceSizes> result = new CompletableFuture<>();
    private final SetMultimap<HostId, TableId> examinedTables = HashMultimap.create();
    private final Map<String, List<SourceSizes.Table>> tablesByKeyspace = new LinkedHashMap<>();
    private final Map<TableId, ByteString> outlines = new HashMap<>();
    private final Map<HostId, Throwable> refusals = new LinkedHashMap<>();
    private final Queue<HostId> remainingSources;
    private final TargetNodes nodes;
    private final DescribeSourceRequest template;
    private final SourceSizes sizes;
    private final ReplicaChecks.ProgressListener listener;
    private final int sourceCount;
    private int describedCount;
    private int callCount;

    /**
     * Starts the calls.
     *
     * @param thorough whether to look for expired rows in every table. Otherwise, of many tables only those with a default TTL are
     *     examined, because the restore waits for the result
     */
    SourceSurvey(
            TargetNodes nodes,
            DescribeSourceRequest template,
            RootManifest root,
            List<SourceSizes.Table> tables,
            boolean thorough,
            ReplicaChecks.ProgressListener listener) {
        this.listener = listener;
        this.nodes = nodes;
        this.template = template;
        tables.forEach(table -> tablesByKeyspace
                .computeIfAbsent(table.sourceKeyspace(), unused -> new ArrayList<>())
                .add(table));
        tables.forEach(table -> outlines.put(table.getId(), outlineTable(table.definition())));
        sizes = new SourceSizes(
                root, ImmutableList.copyOf(Iterables.concat(tablesByKeyspace.values())), nodes.getRing());
        remainingSources = new ArrayDeque<>(Sets.union(
                sizes.uniteSavedRanges().keySet(),
                template.getLocatedTableIdsCount() == 0
                        ? Set.of()
                        : sizes.getSavedRanges(SystemKeyspaces.AUTH).keySet()));
        sourceCount = remainingSources.size();
        tablesByKeyspace.forEach((keyspace, members) -> {
            List<HostId> replicas = List.copyOf(sizes.getSavedRanges(keyspace).keySet());
            for (SourceSizes.Table table : members) {
                if (tables.size() <= MAX_UNDIVIDED_TABLE_COUNT) {
                    replicas.stream()
                            .limit(EXAMINED_REPLICA_COUNT)
                            .forEach(source -> examinedTables.put(source, table.getId()));
                } else if (!replicas.isEmpty() && (thorough || hasDefaultTtl(table.definition()))) {
                    examinedTables.put(replicas.get(examinedTables.size() % replicas.size()), table.getId());
                }
            }
        });
        for (int index = Math.max(1, CALLS_PER_AGENT * nodes.getAvailableNodes().size()); index > 0; index--) {
            describeNextSource();
        }
    }

    CompletableFuture<SourceSizes> getResult() {
        return result;
    }

    private void describeNextSource() {
        if (result.isDone()) {
            return;
        }
        listener.setNodeCounts(describedCount, sourceCount);
        HostId source = remainingSources.poll();
        if (describedCount == sourceCount) {
            result.complete(sizes);
        } else if (source != null) {
            nodes.getLoop()
                    .onCompletion(
                            nodes.retryCall(() -> callNextAgent(source)),
                            description -> {
                                sizes.addDescription(source, description);
                                describedCount++;
                                describeNextSource();
                            },
                            result::completeExceptionally);
        }
    }

    /** One agent alone may lack a key or credentials, so only a refusal by all of them is final. */
    private CompletableFuture<SourceDescription> callNextAgent(HostId source) {
        List<HostId> candidates = List.copyOf(Sets.difference(nodes.getAvailableNodes(), refusals.keySet()));
        if (candidates.isEmpty()) {
            return CompletableFuture.failedFuture(refusals.values().stream()
                    .findFirst()
                    .orElseGet(() -> new AgentException(
                            AgentException.Kind.NO_ANSWER, "No node is reachable" + nodes.describeErrors())));
        }
        HostId hostId = candidates.get(callCount++ % candidates.size());
        return nodes.callNode(hostId, endpoint -> nodes.getAgents().describeSource(endpoint, createRequest(source)))
                .exceptionallyCompose(failure -> {
                    if (failure instanceof AgentException e && e.getKind().isPermanent()) {
                        refusals.put(hostId, failure);
                        return callNextAgent(source);
                    }
                    return CompletableFuture.failedFuture(failure);
                });
    }

    private DescribeSourceRequest createRequest(HostId source) {
        StagingPlan.Builder plan = template.getPlan().toBuilder().setOnlySourceHostId(source.toBytes());
        Set<TableId> examined = examinedTables.get(source);
        tablesByKeyspace.forEach((keyspace, tables) -> plan.addKeyspacesBuilder()
                .setSourceKeyspace(keyspace)
                .addAllTableDefinitions(Lists.transform(
                        tables,
                        table -> examined.contains(table.getId())
                                ? table.definition().toByteString()
                                : requireNonNull(outlines.get(table.getId())))));
        return template.toBuilder().setPlan(plan).build();
    }

    /** Returns what the size of a table depends on. Whole definitions would be megabytes for each saved node. */
    private static ByteString outlineTable(TableDefinition table) {
        TableDefinition.Builder outline =
                TableDefinition.newBuilder().setId(table.getId()).addAllIndexes(table.getIndexesList());
        if (table.hasView()) {
            outline.setView(table.getView().getDefaultInstanceForType());
        }
        return outline.build().toByteString();
    }

    private static boolean hasDefaultTtl(TableDefinition table) {
        return !table.getOptions()
                .getLiteralsOrDefault("default_time_to_live", "0")
                .equals("0");
    }
}
