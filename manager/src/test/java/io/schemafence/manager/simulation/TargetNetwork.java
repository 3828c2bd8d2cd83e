package io.schemafence.manager.simulation;

import com.google.protobuf.Empty;
import io.schemafence.protocol.agent.AwaitRestoreRequest;
import io.schemafence.protocol.agent.ImportTablesRequest;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.fill.DescribeRingRequest;
import io.schemafence.protocol.fill.DrainClientRequestsRequest;
import io.schemafence.protocol.fill.FillRecord;
import io.schemafence.protocol.fill.KeyspaceStream;
import io.schemafence.protocol.fill.StreamRangesRequest;
import io.schemafence.protocol.fill.StreamRangesResponse;
import io.schemafence.protocol.fill.UnfinishedRestores;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.WriteBlock;
import io.schemafence.protocol.schema.ApplySchemaChangesRequest;
import io.schemafence.protocol.schema.ApplySchemaChangesResponse;
import io.schemafence.protocol.schema.GrantGuard;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.protocol.schema.SchemaDescription;
import io.schemafence.protocol.schema.TableInspection;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Carries one manager's calls to the agents of a {@link SimulatedTarget}. A request or a reply may be delayed, reordered or lost. */
final class TargetNetwork {
    private final SimulatedTarget target;
    private final Environment environment;
    private final SimulatedProcess caller;

    TargetNetwork(SimulatedTarget target, SimulatedProcess caller) {
        this.target = target;
        this.caller = caller;
        environment = target.environment;
    }

    /** Returns a client whose methods take an endpoint, and then perhaps a request. */
    <T> T createClient(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (proxy, method, arguments) -> sendCall(
                        findNode(node -> node.toString().equals(arguments[0])),
                        method.getName(),
                        arguments[Math.min(1, arguments.length - 1)])));
    }

    private CompletableFuture<Object> sendCall(TargetNode node, String method, Object request) {
        CompletableFuture<Object> call = new CompletableFuture<>();
        if (caller.isAlive()) {
            long delayMillis = isDrop(request) ? target.injectDropDelay() : 0;
            sendMessage(
                    node,
                    call,
                    request instanceof AwaitRestoreRequest poll ? Math.min(500, poll.getTimeoutMillis()) : delayMillis,
                    () -> {
                        try {
                            Object reply = answerCall(node, method, request);
                            sendMessage(node, call, 0, () -> call.complete(reply));
                        } catch (AgentException e) {
                            sendMessage(node, call, 0, () -> call.completeExceptionally(e));
                        }
                    });
        }
        return call;
    }

    private static boolean isDrop(Object request) {
        return request instanceof ApplySchemaChangesRequest changes
                && !changes.getDryRun()
                && changes.getChangesList().stream().anyMatch(WriteBlock::isGuardedDrop);
    }

    private void sendMessage(TargetNode node, CompletableFuture<?> call, long delayMillis, Runnable delivery) {
        if (node.agentPaused || environment.drawFault("lost agent message")) {
            environment.scheduler.schedule(
                    3_000,
                    () -> call.completeExceptionally(
                            new AgentException(AgentException.Kind.NO_ANSWER, "Simulated timeout")));
        } else {
            environment.scheduler.schedule(delayMillis + environment.drawLatencyMillis(), delivery);
        }
    }

    private Object answerCall(TargetNode node, String method, Object request) {
        if (!node.running) {
            throw new AgentException(AgentException.Kind.NODE_UNAVAILABLE, "Cassandra is down");
        }
        return switch (method) {
            case "getNodeState" -> node.describeState();
            case "describeRing" -> target.describeRing((DescribeRingRequest) request);
            case "describeSchema" -> describeSchema();
            case "applySchemaChanges" -> applyChanges(node, (ApplySchemaChangesRequest) request);
            case "inspectTables" -> TableInspection.getDefaultInstance();
            case "readGrants" ->
                Grants.newBuilder()
                        .setGuard(GrantGuard.newBuilder()
                                .setTimestampMicros(environment.scheduler.getTimeMillis() * 1000 + 1))
                        .build();
            case "awaitRestore" -> node.getProgress((AwaitRestoreRequest) request);
            case "listUnfinishedRestores" -> listUnfinishedRestores(node);
            case "readFillRecord" ->
                Optional.ofNullable(node.fillRecord)
                        .orElseThrow(() -> new AgentException(AgentException.Kind.UNKNOWN_OPERATION, "No record"));
            case "drainClientRequests" -> node.confirmBlock((DrainClientRequestsRequest) request);
            case "streamRanges" -> streamRanges(node, (StreamRangesRequest) request);
            default -> executeCommand(node, method, request);
        };
    }

    private Empty executeCommand(TargetNode node, String method, Object request) {
        switch (method) {
            case "stageTables" -> node.stageTables((StagingPlan) request);
            case "importTables" -> node.importTables((ImportTablesRequest) request);
            case "endRestore" -> node.endJob();
            case "writeGrants" ->
                target.table.writeGuard(((Grants) request).getGuard().getTimestampMicros());
            case "removeGrantGuard" -> target.table.removeGuard(((GrantGuard) request).getTimestampMicros());
            case "storeFillRecord" -> storeFillRecord(node, (FillRecord) request);
            case "deleteFillRecord" -> node.fillRecord = null;
            case "reserveTableCapacity", "stopViewBuilds" -> {}
            default -> throw new AssertionError("Unexpected call " + method);
        }
        return Empty.getDefaultInstance();
    }

    private SchemaDescription describeSchema() {
        List<TableDefinition> tables = target.table.findDefinition().stream().toList();
        return SchemaDescription.newBuilder()
                .setCmsMember(true)
                .setRangesMoving(target.isMoving())
                .setUserTableCount(tables.size())
                .setSchema(ClusterSchema.newBuilder()
                        .setEpoch(target.table.epoch)
                        .addKeyspaces(TargetTable.KEYSPACE)
                        .addAllTables(tables))
                .build();
    }

    private ApplySchemaChangesResponse applyChanges(TargetNode node, ApplySchemaChangesRequest request) {
        if (isDrop(request) && !node.hasDropLease()) {
            return ApplySchemaChangesResponse.newBuilder()
                    .addRejections(WriteBlock.DROP_LEASE_EXPIRED)
                    .build();
        }
        if (request.getChangesList().stream().anyMatch(target.table::isRejected)) {
            return ApplySchemaChangesResponse.newBuilder()
                    .addRejections("The table has changed since the plan")
                    .build();
        }
        if (!request.getDryRun()) {
            request.getChangesList().forEach(target.table::applyChange);
        }
        return ApplySchemaChangesResponse.getDefaultInstance();
    }

    private UnfinishedRestores listUnfinishedRestores(TargetNode node) {
        UnfinishedRestores.Builder unfinished = UnfinishedRestores.newBuilder();
        Optional.ofNullable(node.fillRecord).ifPresent(record -> unfinished.addRecords(record.getSummary()));
        target.table
                .findDefinition()
                .ifPresent(table -> table.getTriggersMap()
                        .keySet()
                        .forEach(restoreId -> unfinished
                                .addBlockedTablesBuilder()
                                .setKeyspace(table.getKeyspace())
                                .setName(table.getName())
                                .setRestoreId(restoreId)));
        return unfinished.build();
    }

    private void storeFillRecord(TargetNode node, FillRecord record) {
        if (target.bug != PlantedRestoreBug.FILL_RECORD_NOT_STORED
                && (node.fillRecord == null
                        || node.fillRecord.getSummary().getVersion()
                                <= record.getSummary().getVersion())) {
            node.fillRecord = record;
        }
    }

    private StreamRangesResponse streamRanges(TargetNode node, StreamRangesRequest request) {
        for (KeyspaceStream.Source stream : request.getStreams(0).getSourcesList()) {
            TargetNode source = findNode(other -> other.hostId.toBytes().equals(stream.getHostId()));
            if (!source.running) {
                throw new AgentException(AgentException.Kind.NODE_UNAVAILABLE, "The source is down");
            }
            node.selectKeys(stream.getRangesList()).forEach(key -> node.copyRow(key, source));
        }
        environment.incrementCount("streamed fill");
        return StreamRangesResponse.newBuilder().setFinished(true).build();
    }

    private TargetNode findNode(Predicate<TargetNode> filter) {
        return target.allNodes.stream().filter(filter).findFirst().orElseThrow();
    }
}
