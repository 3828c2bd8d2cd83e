package io.schemafence.acceptance.fault;

import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.fault.ContinuityCampaign;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Directories;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import io.schemafence.testkit.s3.S3Server;
import io.schemafence.testkit.workload.TruncatedTable;
import io.schemafence.testkit.workload.Workload;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** The restarts, rollbacks and outages of {@link ContinuityCampaignIT}. Each leaves every process running. */
final class ContinuityFaults {
    static final String KEYSPACE = "workload0";

    /** This node's agent attaches its first plugin, and sets up {@code -javaagent} for the next ones. */
    static final int ATTACHED_NUMBER = 2;

    private final TestCluster cluster;
    private final ContinuityCampaign campaign;
    private final Workload workload;
    private final Random random;
    private final TruncatedTable truncatedTable;
    private final CassandraNode attachedNode;
    private final ServiceProcess attachingAgent;

    ContinuityFaults(TestCluster cluster, ContinuityCampaign campaign, Random random) {
        this.cluster = cluster;
        this.campaign = campaign;
        this.random = random;
        workload = campaign.getWorkload();
        attachedNode = cluster.getNode(ATTACHED_NUMBER);
        attachingAgent = cluster.getAgent(ATTACHED_NUMBER);
        attachingAgent.runCli("javaagent");
        truncatedTable = new TruncatedTable(cluster.getSession(), workload.getHistory(), KEYSPACE);
        truncatedTable.createTable();
        cluster.awaitSchemaAgreement();
        truncatedTable.runStep();
    }

    void restartEachNode() {
        campaign.runDuringOperations(() -> cluster.getRunningNodes().forEach(this::restartNode));
    }

    void restartCluster() {
        cluster.stop();
        cluster.start();
        cluster.awaitConnectivity();
        awaitWrites();
    }

    void restartWithoutAgent() {
        cluster.getAgent(1).kill();
        restartNode(cluster.getNode(1));
        cluster.getNode(1).compactTables(KEYSPACE, "table0");
        restartNode(cluster.getNode(1));
        cluster.getAgent(1).start();
    }

    void flushWithoutAgent() {
        attachingAgent.kill();
        restartNode(attachedNode);
        attachedNode.compactTables(KEYSPACE, "table2");
        // The drop flushes every table and deletes the segments, so only SSTables hold the writes since the start.
        cluster.executeDdl("CREATE TABLE staging.dropped (id int PRIMARY KEY)", "DROP TABLE staging.dropped");
        attachedNode.compactTables(KEYSPACE, "table1");
        truncatedTable.runStep();
        truncatedTable.runStep();
        awaitWrites();
        campaign.runDuringOperations(attachingAgent::start);
    }

    void crashWithoutPlugin() {
        attachingAgent.stop();
        attachingAgent.runCli("javaagent", "--remove");
        restartNode(attachedNode);
        attachedNode.kill();
        attachingAgent.runCli("javaagent");
        startNode(attachedNode);
        attachedNode.compactTables(KEYSPACE, "table2");
        attachingAgent.start();
    }

    /** Kills each node at a random time of flushes and compactions, some together with its agent. */
    void killEachNode() {
        for (int number = 1; number <= cluster.getRunningNodes().size(); number++) {
            CassandraNode node = cluster.getNode(number);
            ServiceProcess agent = cluster.getAgent(number);
            boolean killsAgent = random.nextBoolean();
            campaign.runDuringOperations(() -> {
                CompletableFuture<?> rewrites = CompletableFuture.runAsync(() -> {
                    node.flushTables(KEYSPACE);
                    node.compactTables(KEYSPACE, "table0");
                    truncatedTable.runStep();
                    node.flushTables(KEYSPACE);
                });
                sleepRandomly(3000);
                node.kill();
                if (killsAgent) {
                    agent.kill();
                }
                agent.launch();
                startNode(node);
                // The kill can have failed a call.
                rewrites.exceptionally(failure -> null).join();
                agent.awaitReady();
            });
        }
    }

    /** Starts a node from an image of its disk that was taken while it ran, after a backup has stored later log and bases. */
    void rollBackRunningNode() {
        CassandraNode node = cluster.getNode(1 + random.nextInt(2));
        node.pause();
        long copyMicros = workload.getHistory().nextTimestamp();
        copyDirectory(node.getStorageDirectory());
        node.resume();
        awaitWrites();
        campaign.takeBackup();
        node.kill();
        keepFingerprint(node);
        restoreCopy(node.getStorageDirectory());
        campaign.awaitAudits();
        workload.getHistory().recordRollback(copyMicros);
        startNode(node);
    }

    /** A disk image keeps inode numbers. By a new one of this file, the plugin would recognize a copy. */
    private static void keepFingerprint(CassandraNode node) {
        String fingerprint = "/data/schemafence-plugin/node-fingerprint";
        Unchecked.run(() -> Files.move(
                Path.of(node.getStorageDirectory() + fingerprint),
                Path.of(node.getStorageDirectory() + ".copy" + fingerprint),
                StandardCopyOption.REPLACE_EXISTING));
    }

    /** An agent that finds no socket replaces the plugin, as in an upgrade. */
    void replacePlugin() {
        attachingAgent.kill();
        Path socket = attachingAgent.getStateDirectory().resolve("plugin.sock");
        Unchecked.run(() -> Files.delete(socket));
        attachingAgent.launch();
        Polling.waitUntil("the plugin is replaced", () -> {
            attachedNode.flushTables(KEYSPACE, "table2");
            return Files.exists(socket);
        });
        attachingAgent.awaitReady();
    }

    /** Kills one node at a random time of its drain, and another once it has written its seal. */
    void killDuringShutdown() {
        int firstNumber = 1 + random.nextInt(2);
        killDuringShutdown(cluster.getNode(firstNumber), () -> sleepRandomly(5000));
        CassandraNode node = cluster.getNode(3 - firstNumber);
        killDuringShutdown(
                node, () -> Polling.waitUntil(node + " has a seal", () -> hasSeal(node) || !node.isRunning()));
    }

    private void killDuringShutdown(CassandraNode node, Runnable delay) {
        CompletableFuture<?> stop = CompletableFuture.runAsync(node::stop);
        delay.run();
        node.kill();
        stop.join();
        startNode(node);
    }

    /** Kills a node at a random time of its start, and again once its plugin has consumed the seal. */
    void killDuringStart() {
        CassandraNode node = cluster.getNode(1 + random.nextInt(2));
        node.stop();
        node.launch();
        sleepRandomly(8000);
        node.kill();
        node.launch();
        Polling.waitUntil(node + " has no seal", () -> !hasSeal(node) || !node.isRunning());
        node.kill();
        startNode(node);
    }

    void killServices(List<ServiceProcess> services) {
        for (int repetition = 0; repetition < 2; repetition++) {
            campaign.runDuringOperations(
                    () -> services.stream().filter(ManagedProcess::isRunning).forEach(service -> {
                        sleepRandomly(2000);
                        service.kill();
                        service.start();
                    }));
        }
    }

    /** Starts a node from a sealed image of its disk, after a backup has stored later log and bases. */
    void rollBackDisk(boolean includesAgentState) {
        int number = 1 + random.nextInt(2);
        CassandraNode node = cluster.getNode(number);
        ServiceProcess agent = cluster.getAgent(number);
        List<ManagedProcess> processes = includesAgentState ? List.of(node, agent) : List.of(node);
        List<Path> directories = includesAgentState
                ? List.of(node.getStorageDirectory(), agent.getStateDirectory())
                : List.of(node.getStorageDirectory());
        processes.forEach(ManagedProcess::stop);
        long copyMicros = workload.getHistory().nextTimestamp();
        directories.forEach(ContinuityFaults::copyDirectory);
        agent.start();
        startNode(node);
        campaign.takeBackup();
        processes.forEach(ManagedProcess::stop);
        keepFingerprint(node);
        directories.forEach(ContinuityFaults::restoreCopy);
        campaign.awaitAudits();
        workload.getHistory().recordRollback(copyMicros);
        agent.start();
        startNode(node);
    }

    void rollBackAgentState() {
        ServiceProcess agent = cluster.getAgent(3);
        agent.kill();
        copyDirectory(agent.getStateDirectory());
        agent.start();
        awaitWrites();
        campaign.takeBackup();
        agent.kill();
        restoreCopy(agent.getStateDirectory());
        restartNode(cluster.getNode(3));
        agent.start();
    }

    void restartWithSpool(S3Server store) {
        killStoreUntilSpooling(store);
        cluster.getAgent(1).kill();
        cluster.getAgent(1).launch();
        restartNode(attachedNode);
        store.start();
        sleepRandomly(3000);
        cluster.getAgent(3).kill();
        cluster.getAgent(3).start();
        cluster.getAgent(1).awaitReady();
    }

    void deleteSpool(S3Server store) {
        killStoreUntilSpooling(store);
        cluster.getAgent(1).kill();
        Directories.deleteRecursively(getSpoolDirectory(cluster.getAgent(1)));
        store.start();
        cluster.getAgent(1).start();
    }

    private void killStoreUntilSpooling(S3Server store) {
        cluster.executeDdl("CREATE TABLE staging.filler (id uuid PRIMARY KEY, payload blob)");
        campaign.awaitAudits();
        store.kill();
        Polling.waitUntil("every agent has a spool", () -> {
            byte[] payload = new byte[1 << 20];
            ThreadLocalRandom.current().nextBytes(payload);
            cluster.executeCql("INSERT INTO staging.filler (id, payload) VALUES (uuid(), ?)", ByteBuffer.wrap(payload));
            return cluster.getAgents().stream()
                    .filter(ManagedProcess::isRunning)
                    .allMatch(ContinuityFaults::hasSpool);
        });
        // The drop makes Cassandra delete its commit log segments.
        cluster.executeDdl("DROP TABLE staging.filler");
        awaitWrites();
    }

    void restartNode(CassandraNode node) {
        node.stop();
        startNode(node);
    }

    void startNode(CassandraNode node) {
        node.start();
        cluster.awaitConnectivity();
        awaitWrites();
    }

    private void awaitWrites() {
        long expectedCount = workload.getAcknowledgedWriteCount() + 300;
        Polling.waitUntil(
                expectedCount + " writes are acknowledged",
                () -> workload.getAcknowledgedWriteCount() >= expectedCount);
    }

    private void sleepRandomly(int maxMillis) {
        Unchecked.run(() -> Thread.sleep(random.nextInt(maxMillis)));
    }

    private static void copyDirectory(Path directory) {
        CommandResult.runCommand(
                        List.of("cp", "-a", directory.toString(), directory + ".copy"), Map.of(), Polling.TIMEOUT)
                .requireSuccess();
    }

    private static void restoreCopy(Path directory) {
        Directories.deleteRecursively(directory);
        Unchecked.run(() -> Files.move(Path.of(directory + ".copy"), directory));
    }

    private static boolean hasSeal(CassandraNode node) {
        return Files.exists(node.getStorageDirectory().resolve("commitlog/schemafence-links/seal"));
    }

    private static Path getSpoolDirectory(ServiceProcess agent) {
        return agent.getStateDirectory().resolve("log/spool");
    }

    private static boolean hasSpool(ServiceProcess agent) {
        String[] names = getSpoolDirectory(agent).toFile().list();
        return names != null && names.length > 0;
    }
}
