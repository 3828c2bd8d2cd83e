package io.schemafence.testkit.bench;

import com.google.common.collect.Streams;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.JmxClient;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.dataset.Dataset;
import io.schemafence.testkit.dataset.RowClient;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** What schemafence is compared with: {@code nodetool snapshot} and a tuned general-purpose tool from the PATH. */
public final class Peer {
    /** The tool that copies the snapshot. */
    public enum Tool {
        RCLONE,
        RESTIC;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private static final String SNAPSHOT_TAG = "peer";
    private static final String SNAPSHOT_GLOB = "/team*/*/snapshots/" + SNAPSHOT_TAG;
    private static final String RCLONE_FLAGS =
            "--checkers 32 --fast-list --size-only --use-server-modtime --s3-no-head --s3-no-check-bucket --s3-chunk-size 32M --s3-upload-concurrency 2 --s3-disable-checksum --transfers 32";
    private static final String RESTIC_FLAGS = "--quiet --compression off --pack-size 32 -o s3.connections=8";

    private final Tool tool;
    private final CassandraNode node;
    private final Path workingDirectory;
    private final String remotePath;
    private final Map<String, String> environment;

    /** {@code remotePath} is {@code bucket/prefix} on {@code endpoint}. {@code credentials} holds the AWS variables. */
    public Peer(Tool tool, CassandraNode node, URI endpoint, String remotePath, Map<String, String> credentials) {
        this.tool = tool;
        this.node = node;
        this.remotePath = remotePath;
        workingDirectory = node.getDirectory().resolve(tool.toString());
        environment = new HashMap<>(credentials);
        environment.putAll(Map.of(
                "RCLONE_CONFIG",
                "/dev/null",
                "RCLONE_S3_PROVIDER",
                "Minio",
                "RCLONE_S3_ENV_AUTH",
                "true",
                "RCLONE_S3_ENDPOINT",
                endpoint.toString(),
                "RESTIC_REPOSITORY",
                "s3:" + endpoint + "/" + remotePath,
                "RESTIC_PASSWORD",
                "benchmark",
                "RESTIC_CACHE_DIR",
                workingDirectory.resolve("cache").toString(),
                "AWS_CA_BUNDLE",
                ""));
    }

    /** Does the untimed work before a backup: creates the tool's repository, or clears the previous snapshot. */
    public void prepareBackup() {
        node.getJmx().invoke(JmxClient.STORAGE_SERVICE, "clearSnapshot", SNAPSHOT_TAG, new String[0]);
        if (tool == Tool.RESTIC && !Files.exists(getSourceListFile())) {
            runTool(RESTIC_FLAGS, "init");
            Unchecked.run(() -> {
                Files.createDirectories(workingDirectory);
                Files.writeString(getSourceListFile(), node.getDataDirectory() + SNAPSHOT_GLOB);
            });
        }
    }

    public void runBackup() {
        node.runNodetool("snapshot", "--tag", SNAPSHOT_TAG).requireSuccess();
        switch (tool) {
            case RCLONE ->
                runTool(
                        RCLONE_FLAGS,
                        "copy",
                        "--include",
                        SNAPSHOT_GLOB + "/*",
                        node.getDataDirectory().toString(),
                        ":s3:" + remotePath);
            case RESTIC ->
                runTool(
                        RESTIC_FLAGS + " --no-scan --read-concurrency 8 --ignore-ctime --group-by host",
                        "backup",
                        "--files-from",
                        getSourceListFile().toString());
        }
    }

    /** Restores the newest backup of each of {@code peers} into the node of {@code target} with the same index, and replays the CQL meanwhile. */
    static void runRestores(List<Peer> peers, Dataset dataset, LocalCluster target, RowClient client) {
        CompletableFuture<Void> schema = new CompletableFuture<>();
        List<CompletableFuture<Void>> restores = Streams.zip(
                        peers.stream(),
                        target.getNodes().stream(),
                        (peer, node) -> CompletableFuture.runAsync(
                                () -> peer.restoreNode(node, schema), task -> new Thread(task, "peer-restore").start()))
                .toList();
        try {
            createTables(dataset, Math.min(3, peers.size()), client);
            if (peers.size() > 1) {
                target.awaitSchemaAgreement();
            }
            schema.complete(null);
        } finally {
            schema.cancel(false);
        }
        restores.forEach(CompletableFuture::join);
    }

    private static void createTables(Dataset dataset, int replicationFactor, RowClient client) {
        dataset.createStatementsByKeyspace().forEach((keyspace, statements) -> {
            client.executeStatement("CREATE KEYSPACE " + keyspace
                            + " WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': "
                            + replicationFactor + "}")
                    .join();
            statements.forEach(statement -> client.executeStatement(statement).join());
        });
    }

    /** Imports the tables through JMX, as {@code nodetool import} does but without a JVM start for each. */
    private void restoreNode(CassandraNode target, CompletableFuture<Void> schema) {
        Path downloadDirectory = target.getDirectory().resolve("download");
        downloadFiles(downloadDirectory);
        schema.join();
        try (Stream<Path> paths = Unchecked.call(() -> findSnapshotDirectories(downloadDirectory))) {
            paths.toList().parallelStream()
                    .forEach(directory -> importTable(target, downloadDirectory.relativize(directory), directory));
        }
    }

    @SuppressWarnings("StreamResourceLeak") // The caller closes the stream.
    private static Stream<Path> findSnapshotDirectories(Path directory) throws IOException {
        return Files.find(directory, 4, (path, attributes) -> path.endsWith(SNAPSHOT_TAG));
    }

    private void downloadFiles(Path directory) {
        switch (tool) {
            case RCLONE -> runTool(RCLONE_FLAGS, "copy", ":s3:" + remotePath, directory.toString());
            case RESTIC ->
                runTool(RESTIC_FLAGS, "restore", "latest:" + node.getDataDirectory(), "--target", directory.toString());
        }
    }

    private static void importTable(CassandraNode target, Path relativePath, Path directory) {
        String mbeanName = "org.apache.cassandra.db:type=Tables,keyspace=" + relativePath.getName(0) + ",table="
                + relativePath.getName(1).toString().split("-")[0];
        // The defaults of nodetool import: reset levels and repair times, verify files and tokens, invalidate caches.
        target.getJmx()
                .invoke(
                        mbeanName,
                        "importNewSSTables",
                        Set.of(directory.toString()),
                        true,
                        true,
                        true,
                        true,
                        true,
                        false,
                        false);
    }

    private Path getSourceListFile() {
        return workingDirectory.resolve("sources.txt");
    }

    private void runTool(String flags, String... arguments) {
        List<String> command = Stream.of(new String[] {tool.toString()}, arguments, flags.split(" "))
                .flatMap(Stream::of)
                .toList();
        CommandResult.runCommand(command, environment, Duration.ofHours(1)).requireSuccess();
    }
}
