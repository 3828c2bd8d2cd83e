package io.schemafence.acceptance.fault;

import static io.schemafence.acceptance.continuous.ContinuousBackups.readRows;
import static io.schemafence.acceptance.fault.PurgingTables.KEYSPACES;
import static io.schemafence.acceptance.fault.PurgingTables.NAMES;
import static io.schemafence.acceptance.fault.PurgingTables.PAIRED;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.JmxClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Compares restores with their source after random deletions, purges, repairs, ring changes and kills, for counters, the base table
 * of a view, a table without gc_grace_seconds and a plain one. docs/reliability.md lists the system properties.
 */
class TableKindsCampaignIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int ROUND_COUNT = Integer.getInteger("campaign.rounds", 3);
    private static final int STEPS_PER_ROUND = 5;
    private static final int MAX_KILL_DELAY_MILLIS = 400;

    /** Restarts and ring changes take most of a run's time. */
    private static final boolean HAS_SLOW_STEPS = System.getProperty("campaign.seed") != null;

    /** Replaces the ring changes by kills in a third of all steps. */
    private static final boolean HAS_MANY_KILLS = Boolean.getBoolean("campaign.kills");

    private static final boolean IS_PERIODIC = Boolean.getBoolean("campaign.periodic");

    private enum RestoreMode {
        SHUFFLE,
        OWN_FILES,
        DOWNLOAD
    }

    private final Random random = new Random(Long.getLong("campaign.seed", 1));
    private final TestCluster cluster = FIXTURE.startCluster(settings -> settings.nodeCount(2)
            .rackCount(1)
            .cmsCount(1)
            .continuous(true)
            .configureNodes(node -> node.putYaml("commitlog_sync", IS_PERIODIC ? "periodic" : "batch")
                    .putYaml("auto_snapshot", false)
                    .putYaml("hinted_handoff_enabled", false)
                    .putYaml("transfer_hints_on_decommission", false)));
    private final PurgingTables tables = new PurgingTables(cluster, random);
    private final Multiset<String> counts = TreeMultiset.create();
    private boolean needsCleanup;

    @Test
    void everyRestoreEqualsItsSource() throws IOException {
        tables.writeRows();
        takeBackup();
        ContinuousBackups.awaitBases(cluster);
        tables.writeRows();
        countLogUsage(takeBackup());
        List<Map.Entry<String, Runnable>> steps = listSteps();
        for (int round = 0; round < ROUND_COUNT; round++) {
            for (int index = 0; index < STEPS_PER_ROUND; index++) {
                Map.Entry<String, Runnable> step = steps.get(random.nextInt(steps.size()));
                System.out.println("round " + round + ": " + step.getKey());
                counts.add("step " + step.getKey());
                step.getValue().run();
                tables.writeRows();
            }
            String backupId = takeBackup();
            countLogUsage(backupId);
            assertRestoreEqualsSource(backupId, RestoreMode.values()[round % RestoreMode.values().length]);
        }
        counts.forEachEntry((name, count) -> System.out.println(name + ": " + count));
        assertThat(counts)
                .containsAll(NAMES.stream()
                        .map(name -> "replicas from the log, " + name)
                        .toList());
    }

    private List<Map.Entry<String, Runnable>> listSteps() {
        List<Map.Entry<String, Runnable>> steps = new ArrayList<>(List.of(
                Map.entry("deletion", tables::deleteRows),
                Map.entry("tombstone", tables::addTombstone),
                Map.entry("write after purge", tables::writeAfterPurge),
                Map.entry("missed write", tables::writeToOneReplica),
                Map.entry("repair", this::repairTables),
                Map.entry("view", tables::toggleViews),
                Map.entry("backup", this::takeBackup),
                Map.entry("compaction", () -> rewriteTables("forceKeyspaceCompaction", false, tables.pickKeyspace())),
                Map.entry("upgrade", () -> rewriteTables("upgradeSSTables", tables.pickKeyspace(), false)),
                Map.entry("collection", () -> rewriteTables("garbageCollect", "CELL", 1, tables.pickKeyspace()))));
        if (HAS_MANY_KILLS) {
            steps.addAll(Collections.nCopies(steps.size() / 2, Map.entry("kill", () -> restartNode(this::killNode))));
        } else if (HAS_SLOW_STEPS) {
            steps.add(Map.entry("restart", () -> restartNode(CassandraNode::stop)));
            steps.add(Map.entry("kill", () -> restartNode(this::killNode)));
            steps.add(Map.entry("ring", this::changeRing));
            steps.add(Map.entry("ring", this::changeRing));
        }
        return steps;
    }

    private void rewriteTables(String operation, Object... arguments) {
        CassandraNode node = pickNode();
        KEYSPACES.forEach(node::flushTables);
        invokeOnTables(node, operation, arguments);
    }

    private static void invokeOnTables(CassandraNode node, String operation, Object... arguments) {
        List<Object> all = new ArrayList<>(List.of(arguments));
        all.add(NAMES.toArray(String[]::new));
        node.getJmx().invoke(JmxClient.STORAGE_SERVICE, operation, all.toArray());
    }

    private void repairTables() {
        tables.writeToOneReplica();
        List<String> command = new ArrayList<>(List.of("repair", "--full", PAIRED));
        command.addAll(NAMES);
        pickNode().runNodetool(command.toArray(String[]::new)).requireSuccess();
    }

    /** Kills the node at a random time of flushes and compactions that follow deletions, or just after them. */
    private void killNode(CassandraNode node) {
        tables.deleteRows();
        if (IS_PERIODIC) {
            // A sole replica would lose acknowledged writes that the stored log can have.
            node.flushTables(PurgingTables.SINGLE);
        }
        String compactedKeyspace = tables.pickKeyspace();
        CompletableFuture<?> rewrites = random.nextBoolean()
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(() -> {
                    node.flushTables(compactedKeyspace);
                    node.compactTables(compactedKeyspace);
                });
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(MAX_KILL_DELAY_MILLIS)));
        node.kill();
        // The kill can have failed a call.
        rewrites.exceptionally(failure -> null).join();
    }

    /** Every other time, the node runs without its agent for a compaction and some writes. */
    private void restartNode(Consumer<CassandraNode> stop) {
        CassandraNode node = pickNode();
        int number = cluster.getNodes().indexOf(node) + 1;
        boolean stopsAgent = random.nextBoolean();
        if (stopsAgent) {
            cluster.getAgent(number).kill();
        }
        stop.accept(node);
        node.start();
        cluster.awaitConnectivity();
        if (stopsAgent) {
            tables.deleteRows();
            KEYSPACES.forEach(node::flushTables);
            KEYSPACES.forEach(node::compactTables);
            cluster.getAgent(number).start();
        }
    }

    /** Takes the next of three steps: a node joins, the others clean up, and it leaves. */
    private void changeRing() {
        if (cluster.getRunningNodes().size() == 2) {
            int number = cluster.getNodes().size() + 1;
            CassandraNode node = cluster.addNode(
                    cluster.describeNode(number).putYaml("auto_bootstrap", true).build());
            cluster.getAgent(number).start();
            node.start();
            cluster.awaitConnectivity();
            needsCleanup = true;
        } else if (needsCleanup) {
            for (CassandraNode node : cluster.getRunningNodes()) {
                KEYSPACES.forEach(node::flushTables);
                KEYSPACES.forEach(keyspace -> invokeOnTables(node, "forceKeyspaceCleanup", keyspace));
            }
            needsCleanup = false;
        } else {
            CassandraNode node = Iterables.getLast(cluster.getNodes());
            // Cassandra fails a decommission if the batchlog has an update of a dropped view. No source view is
            // compared.
            cluster.executeOnNode(cluster.getNodes().size(), ConsistencyLevel.ONE, "TRUNCATE system.batches");
            node.runNodetool("decommission", "--force").requireSuccess();
            cluster.getAgent(cluster.getNodes().size()).kill();
            node.kill();
        }
    }

    private CassandraNode pickNode() {
        return cluster.getRunningNodes()
                .get(random.nextInt(cluster.getRunningNodes().size()));
    }

    private String takeBackup() {
        return ContinuousBackups.takeBackup(cluster, "--require-all-replicas");
    }

    private void countLogUsage(String backupId) {
        for (String keyspace : KEYSPACES) {
            NAMES.forEach(name -> ContinuousBackups.readTable(cluster, backupId, keyspace + "." + name)
                    .forEach(stored -> counts.add(
                            (stored.logEntries().isEmpty() ? "replicas without the log, " : "replicas from the log, ")
                                    + name)));
        }
    }

    private void assertRestoreEqualsSource(String backupId, RestoreMode mode) throws IOException {
        List<String> command = new ArrayList<>(List.of("restore", backupId));
        KEYSPACES.forEach(keyspace ->
                command.addAll(List.of("--include", keyspace + ".*", "--rename", keyspace + "=" + keyspace + "_copy")));
        if (mode != RestoreMode.SHUFFLE) {
            command.add(mode == RestoreMode.OWN_FILES ? "--own-files" : "--schema-only");
        }
        cluster.runJson(command.toArray(String[]::new));
        if (mode == RestoreMode.DOWNLOAD) {
            loadDownload(backupId);
        }
        for (String keyspace : KEYSPACES) {
            for (String name : NAMES) {
                List<String> expectedRows = readRows(cluster, keyspace + "." + name);
                assertThat(readRows(cluster, keyspace + "_copy." + name))
                        .as("%s.%s of backup %s by %s", keyspace, name, backupId, mode)
                        .isEqualTo(expectedRows);
                counts.add("rows checked", expectedRows.size());
            }
            if (tables.hasViews() && mode == RestoreMode.SHUFFLE) {
                assertThat(readRows(cluster, keyspace + "_copy.by_line"))
                        .hasSameSizeAs(readRows(cluster, keyspace + ".viewed"));
            }
            cluster.executeDdl("DROP KEYSPACE " + keyspace + "_copy");
        }
    }

    private void loadDownload(String backupId) throws IOException {
        Path output = FIXTURE.createDirectory();
        cluster.runJson("download", backupId, "--output-directory", output.toString());
        for (CassandraNode node : cluster.getRunningNodes()) {
            for (String keyspace : KEYSPACES) {
                Path directory = output.resolve(node.getHostId());
                Path copy = Files.move(directory.resolve(keyspace), directory.resolve(keyspace + "_copy"));
                NAMES.forEach(name -> node.getJmx()
                        .invoke(
                                JmxClient.STORAGE_SERVICE,
                                "bulkLoad",
                                copy.resolve(name).toString()));
            }
        }
    }
}
