package io.schemafence.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.grpc.stub.StreamObserver;
import io.schemafence.manager.backup.BackupDependencies;
import io.schemafence.manager.backup.BackupLifecycle;
import io.schemafence.manager.backup.BackupProgress;
import io.schemafence.manager.backup.BackupRequest;
import io.schemafence.manager.backup.BackupSettings;
import io.schemafence.manager.backup.BackupStart;
import io.schemafence.manager.cluster.AgentClient;
import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.eventloop.TaskQueue;
import io.schemafence.protocol.agent.AuditRequest;
import io.schemafence.protocol.agent.AuditResponse;
import io.schemafence.protocol.agent.AwaitProgressRequest;
import io.schemafence.protocol.agent.EndBackupRequest;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.agent.FinishAttemptResponse;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.agent.StartAttemptResponse;
import io.schemafence.protocol.agent.UploadProgress;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.log.ConfigureLogResponse;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.plugin.FinishTransactionsRequest;
import io.schemafence.protocol.plugin.FinishTransactionsResponse;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.NodeStateRequest;
import io.schemafence.protocol.plugin.ReadRolesRequest;
import io.schemafence.protocol.plugin.ReadRolesResponse;
import io.schemafence.protocol.schema.ApplySchemaChangesRequest;
import io.schemafence.protocol.schema.ApplySchemaChangesResponse;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import java.lang.management.ManagementFactory;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/**
 * Bounds how the manager's work for an unchanged backup grows, by the bytes that it allocates. Everything runs on one
 * thread, the empty agents too, and their answers reach the event loop one at a time, which is its worst case.
 */
class BackupCostTest {
    private static final int BACKUP_COUNT = Integer.getInteger("schemafence.backups", 4);

    @Test
    void workDoesNotGrowWithTables() throws InterruptedException {
        assertThat(measureBackup(120, 9_000)).isLessThan(measureBackup(120, 900) * 5 / 4);
    }

    @Test
    void workGrowsLinearlyWithNodes() throws InterruptedException {
        assertThat(measureBackup(1_000, 900)).isLessThan(measureBackup(125, 900) * 8 * 5 / 4);
    }

    /** Returns the bytes that the last backup allocates. */
    private static long measureBackup(int nodeCount, int tableCount) throws InterruptedException {
        ObjectStore store = new MemoryObjectStore();
        CaptureSchemaResponse.Builder metadata = GeneratedRing.generateMetadata("", nodeCount, tableCount).toBuilder();
        metadata.getMembersBuilderList()
                .forEach(member ->
                        member.setAddress(HostId.fromBytes(member.getHostId()).toString()));
        DirectAgents agents = new DirectAgents(metadata.build(), store);
        Cluster cluster = new Cluster(List.of(metadata.getMembers(0).getAddress()), agents, UnbatchedQueue::new);
        Catalog catalog = new Catalog(store, Clock.systemUTC(), task -> {});
        BackupLifecycle lifecycle = new BackupLifecycle(
                new BackupDependencies(
                        BackupSettings.DEFAULT, store, catalog, cluster, agents, Runnable::run, UnbatchedQueue::new),
                "manager",
                Clock.systemUTC());
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long allocatedBytes = 0;
        long cpuNanos = Long.MAX_VALUE;
        for (int index = 0; index < BACKUP_COUNT; index++) {
            long initialBytes = threads.getCurrentThreadAllocatedBytes();
            long initialNanos = threads.getCurrentThreadCpuTime();
            BackupRequest request = new BackupRequest("test", TableSelection.ALL);
            BackupStart start = lifecycle.prepareStart(request);
            start.appendRecord();
            lifecycle.runBackup(start, new BackupProgress());
            allocatedBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;
            cpuNanos = Math.min(cpuNanos, threads.getCurrentThreadCpuTime() - initialNanos);
            assertThat(catalog.read().getBackup(request.id()).requireResult().coverage())
                    .isEqualTo(Coverage.ALL);
        }
        System.out.println(nodeCount + " nodes, " + tableCount + " tables: " + (allocatedBytes >> 10) + " KiB, "
                + TimeUnit.NANOSECONDS.toMillis(cpuNanos) + " ms of CPU");
        return allocatedBytes;
    }

    /** Its time stands still, so that no timer fires on a slow machine. */
    private static final class UnbatchedQueue implements TaskQueue {
        private final Queue<Runnable> tasks = new ArrayDeque<>();

        @Override
        public Duration getTime() {
            return Duration.ZERO;
        }

        @Override
        public void addTask(Runnable task) {
            tasks.add(task);
        }

        @Override
        public Runnable pollTask(Duration timeout) {
            return timeout.isZero() ? null : tasks.remove();
        }
    }

    private static final class DirectAgents implements AgentClient {
        private final Map<String, EmptyNodeAgent> agentsByAddress = new HashMap<>();

        DirectAgents(CaptureSchemaResponse metadata, ObjectStore store) {
            metadata.getMembersList()
                    .forEach(member ->
                            agentsByAddress.put(member.getAddress(), new EmptyNodeAgent(metadata, member, store)));
        }

        @Override
        public CompletableFuture<NodeState> getNodeState(String endpoint, NodeStateRequest request, Duration timeout) {
            return callAgent(agentsByAddress.get(endpoint)::getNodeState, request);
        }

        @Override
        public CompletableFuture<FinishTransactionsResponse> finishTransactions(
                String endpoint, FinishTransactionsRequest request) {
            throw new UnsupportedOperationException("The nodes use no transactions");
        }

        @Override
        public CompletableFuture<CaptureSchemaResponse> captureSchema(String endpoint, CaptureSchemaRequest request) {
            return callAgent(agentsByAddress.get(endpoint)::captureSchema, request);
        }

        @Override
        public CompletableFuture<ApplySchemaChangesResponse> validateSchemaChanges(
                String endpoint, ApplySchemaChangesRequest request) {
            return callAgent(new EmptyNodeAgent.SchemaService()::applySchemaChanges, request);
        }

        @Override
        public CompletableFuture<ReadRolesResponse> readRoles(String endpoint, ReadRolesRequest request) {
            throw new UnsupportedOperationException("Every node is saved");
        }

        @Override
        public CompletableFuture<StartAttemptResponse> startAttempt(String endpoint, StartAttemptRequest request) {
            return callAgent(agentsByAddress.get(endpoint)::startAttempt, request);
        }

        @Override
        public CompletableFuture<UploadProgress> awaitProgress(String endpoint, AwaitProgressRequest request) {
            return callAgent(agentsByAddress.get(endpoint)::awaitProgress, request);
        }

        @Override
        public CompletableFuture<FinishAttemptResponse> finishAttempt(String endpoint, FinishAttemptRequest request) {
            return callAgent(agentsByAddress.get(endpoint)::finishAttempt, request);
        }

        @Override
        public CompletableFuture<AuditResponse> audit(String endpoint, AuditRequest request) {
            return callAgent(agentsByAddress.get(endpoint)::audit, request);
        }

        @Override
        public CompletableFuture<ConfigureLogResponse> configureLog(String endpoint, ConfigureLogRequest request) {
            throw new UnsupportedOperationException("The catalog has no upload session");
        }

        @Override
        public void endBackup(String endpoint, EndBackupRequest request) {}

        private static <Q, R> CompletableFuture<R> callAgent(BiConsumer<Q, StreamObserver<R>> method, Q request) {
            CompletableFuture<R> answer = new CompletableFuture<>();
            method.accept(request, new StreamObserver<>() {
                @Override
                public void onNext(R response) {
                    answer.complete(response);
                }

                @Override
                public void onError(Throwable failure) {
                    answer.completeExceptionally(failure);
                }

                @Override
                public void onCompleted() {}
            });
            return answer;
        }
    }
}
