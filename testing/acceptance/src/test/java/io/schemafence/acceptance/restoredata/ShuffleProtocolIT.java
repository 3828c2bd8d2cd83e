package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import io.grpc.Status;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.agent.EndRestoreRequest;
import io.schemafence.protocol.agent.FragmentListing;
import io.schemafence.protocol.agent.ListFragmentsRequest;
import io.schemafence.protocol.agent.NodeRestoreGrpc;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.PeerFragmentsGrpc;
import io.schemafence.protocol.agent.ReadFragmentsRequest;
import io.schemafence.protocol.agent.ServedSeries;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gives agents plans and schedules that a manager sends only at great sizes, after a ring change, or beside another manager. */
class ShuffleProtocolIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final ImmutableRangeSet<Long> WHOLE_RING = TokenRanges.WHOLE_RING;
    private static final ImmutableRangeSet<Long> HALF_RING = WHOLE_RING.subRangeSet(Range.atMost(0L));
    private static final int ROW_COUNT = 800;
    private static final int VALUE_BYTES = 10_000;
    private static final String LEVELED =
            "'class': 'LeveledCompactionStrategy', 'sstable_size_in_mb': 2, 'fanout_size': 20";

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(3)
                .cmsCount(1)
                .configureNodes(TableRows::extendTimeouts)
                .configureNodes(Restores::isolateReplicas));
        cluster.executeDdl(TableRows.createKeyspace("saved", 2), TableRows.createKeyspace("restored", 3));
        createTables("logged", LEVELED);
        cluster.pauseRenewals();
        // Without a base, this table is saved as a memtable image.
        createTables("imaged", LEVELED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"logged", "imaged"})
    void slicesOfALeveledTableFormOneLevelAndReadItsUnindexedFilesOnce(String table) throws IOException {
        int sliceCount = 3;
        try (ManualShuffle shuffle = fillAndBackUp(table, sliceCount)) {
            shuffle.assignRanges(1, ImmutableRangeSet.of());
            shuffle.assignRanges(2, WHOLE_RING);
            for (int batchIndex : List.of(1, 2, 0)) {
                shuffle.activateBatch(batchIndex, WHOLE_RING);
                shuffle.awaitStaged(2, batchIndex);
            }

            NodeRestoreProgress progress = shuffle.importTable(2);

            assertRestoredOnNode2(table);
            List<Path> files = TableFiles.listDataFiles(cluster.getNode(2), "restored", table);
            assertThat((int[]) cluster.getNode(2)
                            .getJmx()
                            .getAttribute(
                                    "org.apache.cassandra.db:type=Tables,keyspace=restored,table=" + table,
                                    "SSTableCountPerLevel"))
                    .startsWith(0, files.size());
            assertThat(files).hasSize(2 * sliceCount);
            assertThat(progress.getStagedBytes())
                    .isEqualTo(progress.getImportedBytes())
                    .isEqualTo(TableFiles.sumSizes(files));

            long savedBytes = 2L * ROW_COUNT * VALUE_BYTES;
            assertThat(shuffle.pollNode(1).getDownloadedBytes()).isBetween(savedBytes, savedBytes * 11 / 10);
        }
    }

    @Test
    void aBuildForOtherRangesIsNotTakenForAnEmptyOne() throws IOException {
        try (ManualShuffle shuffle = prepareShuffle("narrow")) {
            shuffle.assignRanges(1, HALF_RING);
            shuffle.assignRanges(2, WHOLE_RING);
            shuffle.activateBatch(0, HALF_RING);
            shuffle.awaitStaged(1, 0);
            assertThat(shuffle.hasStaged(2, 0)).isFalse();

            // Another manager's schedule reaches the target, but not the reader.
            shuffle.activateBatch(0, WHOLE_RING);
            assertThat(shuffle.hasStaged(2, 0)).isFalse();
            assertThat(connectAsAgent(shuffle).listFragments(shuffle.createListingRequest(WHOLE_RING)))
                    .isEqualTo(FragmentListing.getDefaultInstance());
            assertThat(shuffle.hasStaged(2, 0)).isFalse();

            shuffle.awaitStaged(2, 0);
            shuffle.importTable(2);
            assertRestoredOnNode2("narrow");
        }
    }

    @Test
    void aStagedBatchOutlastsARestartButCountsOnlyForItsRanges() throws IOException {
        try (ManualShuffle shuffle = prepareShuffle("grown")) {
            shuffle.assignRanges(1, ImmutableRangeSet.of());
            shuffle.assignRanges(2, HALF_RING);
            shuffle.activateBatch(0, HALF_RING);
            shuffle.awaitStaged(2, 0);
            long stagedBytes = shuffle.pollNode(2).getStagedBytes();

            cluster.getAgent(2).kill();
            cluster.getAgent(2).start();
            shuffle.assignRanges(2, HALF_RING);
            assertThat(shuffle.hasStaged(2, 0)).isTrue();
            assertThat(shuffle.pollNode(2).getPeerBytes()).isZero();
            assertThat(shuffle.pollNode(2).getStagedBytes()).isPositive().isEqualTo(stagedBytes);

            shuffle.assignRanges(2, WHOLE_RING);
            assertThat(shuffle.hasStaged(2, 0)).isFalse();
            shuffle.activateBatch(0, WHOLE_RING);
            shuffle.awaitStaged(2, 0);
            shuffle.importTable(2);
            assertRestoredOnNode2("grown");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"corrupt", "truncated", "deleted"})
    void aReaderBuildsDamagedFragmentsAgainAndNoReplicaIsSkipped(String damage) throws IOException {
        try (ManualShuffle shuffle = prepareShuffle(damage)) {
            shuffle.assignRanges(1, WHOLE_RING);
            shuffle.activateBatch(0, WHOLE_RING);
            shuffle.awaitStaged(1, 0);
            Path file = TableFiles.listFragmentFiles(cluster.getNode(1)).stream()
                    .filter(path -> path.toString().contains("/build-"))
                    .max(Comparator.comparingLong(path -> path.toFile().length()))
                    .orElseThrow();
            byte[] content = Files.readAllBytes(file);
            content[content.length / 2] ^= 1;
            Files.write(file, damage.equals("truncated") ? Arrays.copyOf(content, content.length / 4) : content);
            if (damage.equals("deleted")) {
                Files.delete(file);
            }

            shuffle.assignRanges(2, WHOLE_RING);
            shuffle.awaitStaged(2, 0);
            NodeRestoreProgress progress = shuffle.importTable(2);

            assertRestoredOnNode2(damage);
            assertThat(progress.getSkippedReplicasList()).isEmpty();
            assertThat(progress.getDamagedObjectKeysList()).isEmpty();
            assertThat(file).doesNotExist();
        }
    }

    @Test
    void thePeerPortServesOnlyARunningRestoreToTheClustersAgents() throws IOException {
        try (ManualShuffle shuffle = prepareShuffle("guarded")) {
            assertThat(isPeerPortOpen()).isFalse();
            shuffle.assignRanges(1, WHOLE_RING);
            shuffle.activateBatch(0, WHOLE_RING);
            shuffle.awaitStaged(1, 0);
            ListFragmentsRequest listing = shuffle.createListingRequest(WHOLE_RING);
            PeerFragmentsGrpc.PeerFragmentsBlockingStub peer = connectAsAgent(shuffle);
            ServedSeries served = peer.listFragments(listing).getTables(0).getSeries(0);
            ReadFragmentsRequest read = ReadFragmentsRequest.newBuilder()
                    .setRestoreId(listing.getRestoreId())
                    .addFileIds(served.getFileId())
                    .addOffsets(0)
                    .addLengths(100)
                    .build();
            assertThat(peer.readFragments(read).getContent()).hasSize(100);

            assertRefused(
                    Status.Code.NOT_FOUND,
                    () -> peer.readFragments(read.toBuilder()
                            .setRestoreId(RestoreId.generate().value())
                            .build()));
            assertRefused(
                    Status.Code.NOT_FOUND,
                    () -> peer.readFragments(read.toBuilder()
                            .setFileIds(0, served.getFileId() + 1)
                            .build()));
            assertRefused(
                    Status.Code.INVALID_ARGUMENT,
                    () -> peer.readFragments(read.toBuilder().setOffsets(0, -1).build()));
            assertRefused(
                    Status.Code.INVALID_ARGUMENT,
                    () -> peer.readFragments(
                            read.toBuilder().setLengths(0, (1 << 20) + 1).build()));
            assertRefused(
                    Status.Code.INVALID_ARGUMENT,
                    () -> peer.listFragments(
                            listing.toBuilder().setBatchIndex(1).build()));
            Path tls = cluster.getTlsDirectory();
            assertRefused(
                    Status.Code.UNAVAILABLE,
                    () -> PeerFragmentsGrpc.newBlockingStub(
                                    shuffle.openChannel(ServiceProcess.PEER_PORT, tls, "manager"))
                            .readFragments(read));
            Path foreignTls =
                    FIXTURE.createCluster(settings -> settings.nodeCount(1)).getTlsDirectory();
            assertRefused(
                    Status.Code.UNAVAILABLE,
                    () -> PeerFragmentsGrpc.newBlockingStub(
                                    shuffle.openChannel(ServiceProcess.PEER_PORT, foreignTls, "agent"))
                            .readFragments(read));
            EndRestoreRequest command = EndRestoreRequest.newBuilder()
                    .setRestoreId(listing.getRestoreId())
                    .build();
            assertRefused(
                    Status.Code.UNIMPLEMENTED,
                    () -> NodeRestoreGrpc.newBlockingStub(peer.getChannel()).endRestore(command));
            assertRefused(
                    Status.Code.UNAVAILABLE,
                    () -> NodeRestoreGrpc.newBlockingStub(shuffle.openChannel(ServiceProcess.AGENT_PORT, tls, "agent"))
                            .endRestore(command));

            shuffle.endRestore();
            Polling.waitUntil("the peer port is closed", () -> !isPeerPortOpen());
            assertThat(TableFiles.listFragmentFiles(cluster.getNode(1))).isEmpty();
        }
    }

    private static ManualShuffle prepareShuffle(String table) {
        createTables(table, "'class': 'SizeTieredCompactionStrategy'");
        return fillAndBackUp(table, 1);
    }

    private static void createTables(String table, String compaction) {
        String definition = table + " (k int PRIMARY KEY, v blob) WITH read_repair = 'NONE' AND compaction = {"
                + compaction + ", 'enabled': false}";
        cluster.executeDdl("CREATE TABLE saved." + definition, "CREATE TABLE restored." + definition);
    }

    private static ManualShuffle fillAndBackUp(String table, int sliceCount) {
        TableRows.insertBlobs(cluster, "saved." + table, 0, ROW_COUNT, VALUE_BYTES);
        String backupId = cluster.runJson("backup", "--require-all-replicas", "--include", "saved." + table)
                .get("id")
                .asText();
        return new ManualShuffle(cluster, backupId, table, sliceCount);
    }

    /** No other node has imported the table. */
    private static void assertRestoredOnNode2(String table) {
        assertThat(TableRows.readRows(cluster, "SELECT k, v, writetime(v) FROM restored." + table))
                .hasSize(ROW_COUNT)
                .isEqualTo(TableRows.readRows(cluster, "SELECT k, v, writetime(v) FROM saved." + table));
    }

    private static PeerFragmentsGrpc.PeerFragmentsBlockingStub connectAsAgent(ManualShuffle shuffle) {
        return PeerFragmentsGrpc.newBlockingStub(
                shuffle.openChannel(ServiceProcess.PEER_PORT, cluster.getTlsDirectory(), "agent"));
    }

    private static void assertRefused(Status.Code expected, Runnable call) {
        assertThatThrownBy(call::run)
                .satisfies(failure -> assertThat(Status.fromThrowable(failure).getCode())
                        .as(failure.toString())
                        .isEqualTo(expected));
    }

    private static boolean isPeerPortOpen() {
        try (Socket socket = new Socket(cluster.getAgent(1).getAddress(), ServiceProcess.PEER_PORT)) {
            return socket.isConnected();
        } catch (IOException e) {
            return false;
        }
    }
}
