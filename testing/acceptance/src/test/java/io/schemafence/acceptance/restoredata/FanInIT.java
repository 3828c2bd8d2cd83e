package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.grpc.Grpc;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.SnapshotMode;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.agent.AssignedRanges;
import io.schemafence.protocol.agent.AwaitRestoreRequest;
import io.schemafence.protocol.agent.EndRestoreRequest;
import io.schemafence.protocol.agent.KeyspaceStagingPlan;
import io.schemafence.protocol.agent.NodeRestoreGrpc;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.ShuffleSchedule;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.format.NodeRanges;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SegmentReference;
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
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.manifest.SegmentWriter;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectStore;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.process.JvmProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Measures the CPU time of a reader and of a target for many small tables, from one saved node and from 66. */
@SnapshotMode
class FanInIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private TestCluster cluster;

    @Test
    void measureCosts() throws Exception {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(2)
                .cmsCount(1)
                .profile(JvmProfile.STANDARD)
                .putEnvironment(Map.of("JAVA_TOOL_OPTIONS", "-XX:ActiveProcessorCount=2"))
                .configureNodes(node -> node.profile(JvmProfile.LIGHT))
                .configureNodes(TableRows::extendTimeouts));
        cluster.executeDdl(TableRows.createKeyspace("saved", 2));
        int[] rowCounts = {3, 10, 50, 500};
        for (int index = 0; index < 4; index++) {
            cluster.executeDdl("CREATE TABLE saved.t" + index + " (k int PRIMARY KEY, v blob)");
            TableRows.insertBlobs(cluster, "saved.t" + index, 0, rowCounts[index], 4000);
        }
        cluster.getNodes().forEach(node -> node.flushTables("saved"));
        String backupId = cluster.runJson("backup", "--require-all-replicas", "--include", "saved.*")
                .get("id")
                .asText();
        for (String run : System.getProperty("fanin.runs", "1:9000,66:1000").split(",")) {
            measureRun(backupId, Integer.parseInt(run.split(":")[0]), Integer.parseInt(run.split(":")[1]));
        }
    }

    private void measureRun(String backupId, int sourceCount, int tableCount) throws Exception {
        RepositorySettings settings = RepositorySettings.forDirectory(cluster.getRepositoryDirectory());
        ObjectStore store = Repository.openStore(settings);
        RootManifest root;
        try (Repository repository = Repository.openForReading(settings)) {
            root = RootManifests.read(
                    store,
                    repository
                            .getCatalog()
                            .read()
                            .getBackup(BackupId.parse(backupId))
                            .requireResult()
                            .rootManifest());
        }
        List<TableDefinition> real = new SchemaStore(store)
                .read(root.getSchema()).getTablesList().stream()
                        .filter(table -> table.getKeyspace().equals("saved"))
                        .sorted(Comparator.comparing(TableDefinition::getName))
                        .toList();
        NodeManifestReader manifest =
                NodeManifestReader.open(store, root.getNodes(0).getManifest());
        List<List<DataEntry>> entries = real.stream()
                .map(table -> manifest.listEntries(TableId.fromBytes(table.getId())::equals))
                .toList();
        StagingPlan.Builder plan = StagingPlan.newBuilder()
                .setRestoreId(RestoreId.generate().value())
                .setAssignmentId("a");
        KeyspaceStagingPlan.Builder keyspace = plan.addKeyspacesBuilder().setSourceKeyspace("saved");
        SegmentWriter writer = new SegmentWriter();
        for (int index = 0; index < tableCount; index++) {
            int share = index % 100;
            int kind = share < 60 ? 0 : share < 90 ? 1 : share < 99 ? 2 : 3;
            ByteString id = new TableId(new UUID(1, index + 1)).toBytes();
            entries.get(kind)
                    .forEach(entry ->
                            writer.addEntry(entry.toBuilder().setTableId(id).build()));
            keyspace.addTableDefinitions(real.get(kind).toBuilder()
                    .setId(id)
                    .setName("t" + index)
                    .build()
                    .toByteString());
            if (index % 500 == 499) {
                plan.addBatchesBuilder().setLastTableId(id).setSliceCount(1);
            }
        }
        String key = "fake/segment-" + UUID.randomUUID();
        SegmentWriter.EncodedSegment segment = writer.encode(key);
        MetadataCopies.putWithCopy(store, key, segment.bytes().toByteArray());
        BlobReference reference = NodeManifests.write(
                store,
                manifest.getManifest().toBuilder()
                        .setAttemptId(UUID.randomUUID().toString())
                        .clearSegments()
                        .addSegments(SegmentReference.newBuilder().setIndex(segment.index()))
                        .build());
        RootManifest.Builder fake = root.toBuilder().clearNodes().clearOwnership();
        KeyspaceOwnership.Builder ownership = fake.addOwnershipBuilder().addKeyspaces("saved");
        ShuffleSchedule.Builder schedule = ShuffleSchedule.newBuilder().setVersion(1);
        long step = Long.divideUnsigned(-1L, 44);
        for (int source = 0; source < sourceCount; source++) {
            ByteString hostId = new HostId(new UUID(2, source)).toBytes();
            fake.addNodesBuilder().setManifest(reference).getNodeBuilder().setHostId(hostId);
            NodeRanges.Builder node = ownership.addNodesBuilder().setHostId(hostId);
            for (int index = 0; index < 44; index++) {
                long start = Long.MIN_VALUE + index * step;
                boolean isOwned = sourceCount == 1 || index % 22 == source / 3;
                node.addRanges(
                        isOwned
                                ? TokenRanges.createRange(start + 1000, start + step)
                                : TokenRanges.createRange(start + 10, start + 20));
            }
            schedule.addReadersBuilder()
                    .setSourceHostId(hostId)
                    .addReaderHostIds(
                            HostId.parse(cluster.getNode(1).getHostId()).toBytes())
                    .addEndpoints(cluster.getAgent(1).getAddress() + ":8482");
        }
        AssignedRanges.Builder ranges = AssignedRanges.newBuilder();
        for (int index = 0; index < 44; index++) {
            long start = Long.MIN_VALUE + index * step;
            ranges.addRanges(TokenRanges.createRange(start + 1000, start + step));
            for (int offset = 1; offset <= 42; offset++) {
                plan.addCutTokens(start + offset);
            }
            plan.addCutTokens(start + step / 2).addCutTokens(start + step);
        }
        plan.setRootManifest(RootManifests.write(store, fake.build()));
        for (int index = 0; index < plan.getBatchesCount(); index++) {
            schedule.addBatchesBuilder()
                    .setBatchIndex(index)
                    .addAllNeededRanges(TokenRanges.toRanges(TokenRanges.WHOLE_RING));
        }
        Path tls = cluster.getTlsDirectory();
        MutualTls credentials = MutualTls.load(
                new TlsFiles(tls.resolve("manager.pem"), tls.resolve("manager-key.pem"), tls.resolve("ca.pem")));
        List<NodeRestoreGrpc.NodeRestoreBlockingStub> agents = new ArrayList<>();
        for (ServiceProcess agent : cluster.getAgents()) {
            agent.kill();
            agent.start();
            agents.add(NodeRestoreGrpc.newBlockingStub(
                    Grpc.newChannelBuilderForAddress(agent.getAddress(), 8481, credentials.createChannelCredentials())
                            .overrideAuthority(MutualTls.AGENT_NAME)
                            .build()));
        }
        Thread.sleep(8000);
        String prefix = System.getProperty("fanin.output") + "/" + sourceCount + "-" + tableCount + "-";
        double[] before = new double[2];
        for (int index = 0; index < 2; index++) {
            before[index] = getSeconds(
                    ProcessHandle.of(cluster.getAgent(index + 1).findPid().orElseThrow())
                            .orElseThrow());
            if (Boolean.getBoolean("fanin.profile")) {
                runJcmd(cluster.getAgent(index + 1).findPid().orElseThrow(), "JFR.start", "name=p", "settings=profile");
            }
        }
        agents.get(0)
                .stageTables(plan.clone()
                        .addAssignedRanges(AssignedRanges.getDefaultInstance())
                        .build());
        agents.get(1).stageTables(plan.clone().addAssignedRanges(ranges).build());
        NodeRestoreProgress[] progress = new NodeRestoreProgress[2];
        boolean isFirst = true;
        do {
            for (int index = 0; index < 2; index++) {
                AwaitRestoreRequest.Builder request = AwaitRestoreRequest.newBuilder()
                        .setRestoreId(plan.getRestoreId())
                        .setAssignmentId("a")
                        .setMilestone(AwaitRestoreRequest.Milestone.STAGED)
                        .setTimeoutMillis(1000);
                if (isFirst) {
                    request.setSchedule(schedule.setOwnHostId(
                            HostId.parse(cluster.getNode(index + 1).getHostId()).toBytes()));
                }
                progress[index] = agents.get(index).awaitRestore(request.build());
                assertThat(progress[index].getFailure()).isEmpty();
            }
            isFirst = false;
        } while (!progress[1].getMilestoneReached());
        for (int index = 0; index < 2; index++) {
            long pid = cluster.getAgent(index + 1).findPid().orElseThrow();
            System.out.printf(
                    "RESULT sources %d tables %d %s: agent %.1f s, worker %.1f s, %s, peer bytes %d, staged %d%n",
                    sourceCount,
                    tableCount,
                    index == 0 ? "reader" : "target",
                    getSeconds(ProcessHandle.of(pid).orElseThrow()) - before[index],
                    cluster.getAgent(index + 1).findWorkers().stream()
                            .mapToDouble(FanInIT::getSeconds)
                            .sum(),
                    Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
                            .filter(line -> line.startsWith("VmHWM"))
                            .toList(),
                    progress[index].getPeerBytes(),
                    progress[index].getStagedBytes());
            for (long process : Stream.concat(
                            Stream.of(pid),
                            cluster.getAgent(index + 1).findWorkers().stream().map(ProcessHandle::pid))
                    .toList()) {
                Map<String, Long> ticks = new TreeMap<>();
                for (Path task : MoreFiles.listFiles(Path.of("/proc/" + process + "/task"))) {
                    try {
                        String stat = Files.readString(task.resolve("stat"));
                        String[] fields =
                                stat.substring(stat.lastIndexOf(')') + 2).split(" ");
                        ticks.merge(
                                stat.substring(stat.indexOf('(') + 1, stat.lastIndexOf(')'))
                                        .replaceAll("[0-9-]+$", ""),
                                Long.parseLong(fields[11]) + Long.parseLong(fields[12]),
                                Long::sum);
                    } catch (IOException e) {
                        continue;
                    }
                }
                System.out.println("RESULT   " + Maps.filterValues(ticks, value -> value > 30));
            }
            if (Boolean.getBoolean("fanin.profile")) {
                runJcmd(pid, "JFR.dump", "name=p", "filename=" + prefix + index + ".jfr");
            }
        }
        agents.forEach(agent -> agent.endRestore(
                EndRestoreRequest.newBuilder().setRestoreId(plan.getRestoreId()).build()));
    }

    private static void runJcmd(long pid, String... arguments) throws Exception {
        new ProcessBuilder(Stream.concat(Stream.of("jcmd", Long.toString(pid)), Stream.of(arguments))
                        .toList())
                .start()
                .waitFor();
    }

    static double getSeconds(ProcessHandle process) {
        return process.info().totalCpuDuration().orElseThrow().toMillis() / 1000.0;
    }
}
