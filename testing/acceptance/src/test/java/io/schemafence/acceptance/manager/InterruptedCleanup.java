package io.schemafence.acceptance.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.store.file.FileObjectStore;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;

/**
 * Kills manager 1 in the middle of a cleanup. One node manifest of an expired backup is replaced by a named pipe, so
 * the cleanup blocks on it while it deletes the other node's objects.
 */
final class InterruptedCleanup {
    private final TestCluster cluster;
    private final Catalog catalog;
    private final SequenceTable table;
    private final BackupId expiredId;
    private final JsonNode retainedBackup;
    private final int rowCount;
    private final Path rootManifest;
    private final List<Path> nodeManifests;
    private final Path savedManifest;

    /** Takes two backups that share SSTables, pauses manager 2, and expires the first backup. */
    InterruptedCleanup(TestCluster cluster, Catalog catalog, SequenceTable table) throws IOException {
        this.cluster = cluster;
        this.catalog = catalog;
        this.table = table;
        table.appendRows(10, 1024);
        table.flushMemtables();
        expiredId = BackupId.parse(cluster.runJson("backup").path("id").asText());
        rowCount = table.appendRows(10, 1024);
        retainedBackup = cluster.runJson("backup");

        Path directory = cluster.getRepositoryDirectory();
        var reference = catalog.read().getBackup(expiredId).requireResult().rootManifest();
        rootManifest = directory.resolve(reference.getKey());
        nodeManifests = RootManifests.read(new FileObjectStore(directory), reference).getNodesList().stream()
                .map(node -> directory.resolve(node.getManifest().getKey()))
                .toList();
        cluster.runJson("cleanup");
        cluster.getManager(2).pause();
        savedManifest = Files.move(nodeManifests.get(1), cluster.getDirectory().resolve(expiredId.value()));
        CommandResult.runCommand(List.of("mkfifo", nodeManifests.get(1).toString()), Map.of(), Polling.TIMEOUT)
                .requireSuccess();
        cluster.runJson("expire", "--yes", expiredId.value());
    }

    /** Waits for the first deletions, kills manager 1, removes the pipe, and resumes manager 2. */
    void killManager() throws IOException {
        Polling.waitUntil("the cleanup has deleted one node's objects", () -> Files.notExists(nodeManifests.get(0)));
        cluster.getManager(1).kill();
        Files.move(savedManifest, nodeManifests.get(1), StandardCopyOption.ATOMIC_MOVE);
        assertThat(rootManifest).exists();
        assertThat(catalog.read().cleanup().pendingBackups()).containsKey(expiredId);
        cluster.getManager(2).resume();
    }

    boolean isFinished() {
        return !catalog.read().cleanup().pendingBackups().containsKey(expiredId);
    }

    void assertOnlyGarbageWasDeleted() {
        assertThat(rootManifest).doesNotExist();
        assertThat(nodeManifests).noneMatch(Files::exists);
        cluster.runJson("verify", retainedBackup.path("id").asText(), "--read-data");
        table.assertRestoresRows(cluster, retainedBackup, rowCount);
    }
}
