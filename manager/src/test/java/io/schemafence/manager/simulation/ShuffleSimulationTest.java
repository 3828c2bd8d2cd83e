package io.schemafence.manager.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.data.DataLoader;
import io.schemafence.manager.restore.data.LoadCounters;
import io.schemafence.manager.restore.data.LoadRequests;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.RestoreId;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The manager's loader on simulated time, for a target as large as its source. A build is one read of a source's batch. */
class ShuffleSimulationTest {
    private static final int NODE_COUNT = 120;
    private static final int BATCH_COUNT = 64;
    private static final int WINDOW_BATCH_COUNT = 16;
    private static final long MIN_BUILD_COUNT = NODE_COUNT * BATCH_COUNT;

    private final Environment environment = new Environment(0, PlantedBug.NONE);
    private final SimulatedTarget target =
            new SimulatedTarget(environment, PlantedRestoreBug.NONE, false, NODE_COUNT, 8 * NODE_COUNT);
    private final TargetNode node = target.allNodes.get(7);
    private TargetNodes nodes;
    private DataLoader loader;

    @BeforeEach
    void startManager() throws InterruptedException {
        RestorePlan.Builder plan = RestorePlan.newBuilder()
                .addKeyspaces(TargetTable.KEYSPACE)
                .addTables(TablePlan.newBuilder()
                        .setSourceId(TargetTable.ORIGINAL.getId())
                        .setSourceKeyspace("shop")
                        .setTarget(TargetTable.RESTORED))
                .setDownloadBytes(MIN_BUILD_COUNT)
                .setShuffle(TargetShuffle.createPlan(NODE_COUNT, BATCH_COUNT, WINDOW_BATCH_COUNT));
        target.allNodes.forEach(member ->
                plan.addNodesBuilder().setHostId(member.hostId.toBytes()).setDatacenter("datacenter1"));
        LoadRequests requests = new LoadRequests(RestoreId.generate(Instant.EPOCH, new Random(0)), plan.build());
        nodes = RestoreProtocolVersionTest.discoverNodes(target);
        nodes.watchKeyspaces(requests.listKeyspaces(), new Epoch(0));
        loader = new DataLoader(nodes, requests, () -> 0);
        loader.startLoading();
    }

    @AfterEach
    void closeEnvironment() {
        environment.close();
    }

    @Test
    void eachBatchOfEachSourceIsReadOnceWithinTheWindow() throws InterruptedException {
        awaitStagedBatches(BATCH_COUNT / 2);
        LoadCounters.Counter halfway = loader.readCounters(MIN_BUILD_COUNT).stagedBytes();

        assertThat(finishStaging("no fault")).isEqualTo(MIN_BUILD_COUNT);
        assertThat(target.maxHeldBatchCount).isEqualTo(WINDOW_BATCH_COUNT);
        assertThat(halfway.getTotal()).isEqualTo(MIN_BUILD_COUNT);
        assertThat(halfway.remaining()).isPositive();
        assertThat(loader.readCounters(2 * MIN_BUILD_COUNT).stagedBytes())
                .isEqualTo(new LoadCounters.Counter(MIN_BUILD_COUNT, 0));
    }

    @Test
    void deathOfANodeCostsOnlyTheActiveBatchesOfItsSource() throws InterruptedException {
        awaitStagedBatches(20);
        node.running = false;

        assertThat(finishStaging("a node dies")).isLessThanOrEqualTo(MIN_BUILD_COUNT + WINDOW_BATCH_COUNT);
    }

    @Test
    void readerWithAClosedPeerPortIsReplaced() throws InterruptedException {
        awaitStagedBatches(20);
        node.peerPortClosed = true;

        assertThat(finishStaging("a port closes")).isLessThanOrEqualTo(MIN_BUILD_COUNT + WINDOW_BATCH_COUNT);
        assertThat(node.shuffle.stagedBatches.cardinality()).isEqualTo(BATCH_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatReachesNoPeerIsNotWaitedFor(boolean isPortClosed) throws InterruptedException {
        awaitStagedBatches(20);
        node.peersUnreachable = true;
        node.peerPortClosed = isPortClosed;
        runUntil(loader::isStaged);

        assertThat(Sets.difference(nodes.getMembers(), loader.getAwaitedNodes()))
                .containsExactly(node.hostId);
        assertThat(target.allNodes)
                .filteredOn(member -> member.shuffle.stagedBatches.cardinality() < BATCH_COUNT)
                .containsExactly(node);
    }

    @Test
    void nodeThatReachesItsPeersAgainIsFilled() throws InterruptedException {
        awaitStagedBatches(10);
        node.peersUnreachable = true;
        awaitStagedBatches(40);
        assertThat(loader.getAwaitedNodes()).doesNotContain(node.hostId);
        node.peersUnreachable = false;

        assertThat(finishStaging("a node is cut off and returns")).isLessThan(2 * MIN_BUILD_COUNT);
    }

    @Test
    void anotherManagerReadsNoBatchAgain() throws InterruptedException {
        awaitStagedBatches(20);
        loader.stopLoading();
        startManager();

        assertThat(finishStaging("a manager dies")).isEqualTo(MIN_BUILD_COUNT);
    }

    @Test
    void nodeThatReturnsGetsTheBatchesThatItMissedForItsOwnRangesOnly() throws InterruptedException {
        awaitStagedBatches(10);
        node.running = false;
        awaitStagedBatches(30);
        node.resumeNode();
        Set<List<TokenRange>> neededRanges = new HashSet<>();
        runUntil(() -> {
            node.shuffle.schedule.getBatchesList().stream()
                    .filter(batch -> batch.getBatchIndex() == 20)
                    .forEach(batch -> neededRanges.add(batch.getNeededRangesList()));
            return loader.isStaged() && node.shuffle.stagedBatches.cardinality() == BATCH_COUNT;
        });

        assertThat(neededRanges)
                .contains(TokenRanges.toRanges(
                        loader.getFilledRanges().getMissingRanges(node.hostId).uniteRanges()));
    }

    @Test
    void nodesStageTheRangesThatTheyGainFromOneThatLeaves() throws InterruptedException {
        awaitStagedBatches(20);
        target.removeNode(node);
        runUntil(() -> !nodes.getMembers().contains(node.hostId));

        assertThat(finishStaging("a node leaves")).isLessThanOrEqualTo(2 * MIN_BUILD_COUNT);
    }

    @Test
    void deniedStoreIsReportedAndWaitedFor() throws InterruptedException {
        awaitStagedBatches(20);
        node.storeDenied = true;
        LoopFutures.awaitDelay(nodes.getLoop(), Duration.ofMinutes(2));

        assertThat(loader.findBlockage(Duration.ofSeconds(20)).orElseThrow())
                .contains(node.toString(), "Access Denied");
        node.storeDenied = false;
        assertThat(finishStaging("the store denies")).isLessThanOrEqualTo(MIN_BUILD_COUNT + 2 * WINDOW_BATCH_COUNT);
        assertThat(loader.findBlockage(Duration.ofSeconds(20))).isEmpty();
    }

    @Test
    void everyReaderHasItsOwnSourceAgainAfterAnOutageThatReachedThemOneByOne() throws InterruptedException {
        awaitStagedBatches(4);
        for (TargetNode member : target.allNodes) {
            member.storeDenied = true;
            LoopFutures.awaitDelay(nodes.getLoop(), Duration.ofMillis(800));
        }
        LoopFutures.awaitDelay(nodes.getLoop(), Duration.ofSeconds(40));
        target.allNodes.forEach(member -> member.storeDenied = false);
        awaitStagedBatches(BATCH_COUNT - 1);

        assertThat(node.shuffle.schedule.getReadersList().stream()
                        .flatMap(source -> source.getReaderHostIdsList().stream()))
                .hasSize(NODE_COUNT)
                .doesNotHaveDuplicates();
    }

    private void awaitStagedBatches(int batchCount) throws InterruptedException {
        runUntil(() -> target.allNodes.get(0).shuffle.stagedBatches.cardinality() >= batchCount);
    }

    /** Returns the number of builds. */
    private long finishStaging(String scenario) throws InterruptedException {
        runUntil(loader::isStaged);
        long buildCount = environment.getCounts().get("built batch");
        assertThat(target.getMembers())
                .filteredOn(member -> member.running)
                .allMatch(member -> member.shuffle.stagedBatches.cardinality() == BATCH_COUNT);
        System.out.printf(
                "%s: %d builds in %d simulated ms%n", scenario, buildCount, environment.scheduler.getTimeMillis());
        return buildCount;
    }

    private void runUntil(BooleanSupplier condition) throws InterruptedException {
        nodes.getLoop().runUntil(() -> condition.getAsBoolean() || environment.scheduler.getTimeMillis() > 600_000);
        assertThat(condition.getAsBoolean())
                .as("the condition holds within 10 simulated minutes")
                .isTrue();
    }
}
