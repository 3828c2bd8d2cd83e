package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.MoreCollectors;
import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.agent.AssignedRanges;
import io.schemafence.protocol.agent.AwaitRestoreRequest;
import io.schemafence.protocol.agent.EndRestoreRequest;
import io.schemafence.protocol.agent.ImportTablesRequest;
import io.schemafence.protocol.agent.ListFragmentsRequest;
import io.schemafence.protocol.agent.NodeRestoreGrpc;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.ShuffleSchedule;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.agent.TableMapping;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.tls.MutualTls;
import io.schemafence.protocol.tls.TlsFiles;
import io.schemafence.repository.Repository;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Takes a manager's place in the restore of one table, so that a test decides each plan and schedule. Node 1 is the only reader. */
final class ManualShuffle implements AutoCloseable {
    private final TestCluster cluster;
    private final RestoreId restoreId = RestoreId.generate();
    private final Closer resources = Closer.create();
    private final Map<Integer, NodeRestoreGrpc.NodeRestoreBlockingStub> agents = new HashMap<>();
    private final Map<Integer, String> assignmentIds = new HashMap<>();
    private final StagingPlan.Builder plan = StagingPlan.newBuilder();
    private final TableMapping.Builder mapping = TableMapping.newBuilder();
    private ShuffleSchedule schedule = ShuffleSchedule.getDefaultInstance();

    /** Prepares the restore of {@code saved.TABLE} into the existing {@code restored.TABLE}. */
    ManualShuffle(TestCluster cluster, String backupId, String table, int sliceCount) {
        this.cluster = cluster;
        try (Repository repository =
                Repository.openForReading(RepositorySettings.forDirectory(cluster.getRepositoryDirectory()))) {
            plan.setRestoreId(restoreId.value())
                    .setRootManifest(repository
                            .getCatalog()
                            .read()
                            .getBackup(BackupId.parse(backupId))
                            .requireResult()
                            .rootManifest());
            TableDefinition source = new SchemaStore(repository.getStore())
                            .read(RootManifests.read(repository.getStore(), plan.getRootManifest())
                                    .getSchema())
                            .getTablesList()
                            .stream()
                            .filter(definition -> definition.getKeyspace().equals("saved")
                                    && definition.getName().equals(table))
                            .collect(MoreCollectors.onlyElement());
            plan.addKeyspacesBuilder()
                    .setSourceKeyspace("saved")
                    .addTableDefinitions(
                            source.toBuilder().setKeyspace("restored").build().toByteString());
            mapping.setSourceTableId(source.getId());
        }
        mapping.setTargetTableId(new TableId(cluster.executeCql(
                                "SELECT id FROM system_schema.tables WHERE keyspace_name = 'restored' AND table_name = ?",
                                table)
                        .one()
                        .getUuid(0))
                .toBytes());
        for (int index = 0; index < sliceCount; index++) {
            plan.addBatchesBuilder()
                    .setLastTableId(mapping.getSourceTableId())
                    .setSliceIndex(index)
                    .setSliceCount(sliceCount);
        }
        plan.addSliceTokens(0);
    }

    /** Opens a channel to a port of node 1's agent with the certificate of {@code role} in {@code tlsDirectory}. */
    ManagedChannel openChannel(int port, Path tlsDirectory, String role) {
        return openChannel(1, port, tlsDirectory, role);
    }

    /** Returns a request for all fragments of node 1's files in the first batch. */
    ListFragmentsRequest createListingRequest(ImmutableRangeSet<Long> ranges) {
        return ListFragmentsRequest.newBuilder()
                .setRestoreId(restoreId.value())
                .setSourceHostId(getHostId(1))
                .addAllRanges(TokenRanges.toRanges(ranges))
                .build();
    }

    /** Starts or replaces the job of a node. */
    void assignRanges(int number, ImmutableRangeSet<Long> ranges) {
        assignmentIds.put(number, ranges.toString());
        getAgent(number)
                .stageTables(plan.clone()
                        .setAssignmentId(ranges.toString())
                        .addAssignedRanges(AssignedRanges.newBuilder().addAllRanges(TokenRanges.toRanges(ranges)))
                        .build());
    }

    /** Makes one batch the only active one, from the next poll on. */
    void activateBatch(int batchIndex, ImmutableRangeSet<Long> neededRanges) {
        ShuffleSchedule.Builder next = ShuffleSchedule.newBuilder().setVersion(schedule.getVersion() + 1);
        next.addBatchesBuilder().setBatchIndex(batchIndex).addAllNeededRanges(TokenRanges.toRanges(neededRanges));
        for (int number = 1; number <= cluster.getNodes().size(); number++) {
            next.addReadersBuilder()
                    .setSourceHostId(getHostId(number))
                    .addReaderHostIds(getHostId(1))
                    .addEndpoints(cluster.getAgent(1).getAddress() + ":" + ServiceProcess.PEER_PORT);
        }
        schedule = next.build();
    }

    /** Sends the schedule to a node, and returns its progress, which must not be a failure. */
    NodeRestoreProgress pollNode(int number) {
        return pollNode(number, AwaitRestoreRequest.Milestone.STAGED);
    }

    boolean hasStaged(int number, int batchIndex) {
        return BitSet.valueOf(pollNode(number).getStagedBatches().toByteArray()).get(batchIndex);
    }

    void awaitStaged(int number, int batchIndex) {
        pollNode(1);
        Polling.waitUntil("node " + number + " has staged batch " + batchIndex, () -> hasStaged(number, batchIndex));
    }

    /** Imports the table on one node, and returns that node's final progress. */
    NodeRestoreProgress importTable(int number) {
        getAgent(number)
                .importTables(ImportTablesRequest.newBuilder()
                        .setRestoreId(restoreId.value())
                        .setEpoch(cluster.getNode(1).getEpoch())
                        .addTables(mapping)
                        .build());
        Polling.waitUntil(
                "node " + number + " has imported the table",
                () -> pollNode(number, AwaitRestoreRequest.Milestone.IMPORTED).getMilestoneReached());
        return pollNode(number);
    }

    void endRestore() {
        assignmentIds
                .keySet()
                .forEach(number -> getAgent(number)
                        .endRestore(EndRestoreRequest.newBuilder()
                                .setRestoreId(restoreId.value())
                                .build()));
    }

    @Override
    public void close() throws IOException {
        try (resources) {
            endRestore();
        }
    }

    private NodeRestoreProgress pollNode(int number, AwaitRestoreRequest.Milestone milestone) {
        NodeRestoreProgress progress = getAgent(number)
                .awaitRestore(AwaitRestoreRequest.newBuilder()
                        .setRestoreId(restoreId.value())
                        .setAssignmentId(assignmentIds.get(number))
                        .setMilestone(milestone)
                        .setSchedule(schedule.toBuilder().setOwnHostId(getHostId(number)))
                        .build());
        assertThat(progress.getFailure()).isEmpty();
        return progress;
    }

    private NodeRestoreGrpc.NodeRestoreBlockingStub getAgent(int number) {
        return agents.computeIfAbsent(
                        number,
                        unused -> NodeRestoreGrpc.newBlockingStub(openChannel(
                                        number, ServiceProcess.AGENT_PORT, cluster.getTlsDirectory(), "manager"))
                                .withWaitForReady())
                .withDeadlineAfter(Polling.TIMEOUT);
    }

    private ManagedChannel openChannel(int number, int port, Path tlsDirectory, String role) {
        MutualTls tls = MutualTls.load(new TlsFiles(
                tlsDirectory.resolve(role + ".pem"),
                tlsDirectory.resolve(role + "-key.pem"),
                cluster.getTlsDirectory().resolve("ca.pem")));
        resources.register(tls::close);
        ManagedChannel channel = Grpc.newChannelBuilderForAddress(
                        cluster.getAgent(number).getAddress(), port, tls.createChannelCredentials())
                .overrideAuthority(MutualTls.AGENT_NAME)
                .build();
        resources.register(channel::shutdownNow);
        return channel;
    }

    private ByteString getHostId(int number) {
        return HostId.parse(cluster.getNode(number).getHostId()).toBytes();
    }
}
