package io.schemafence.testkit.density;

import static com.google.common.base.Preconditions.checkState;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.Repository;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.cleanup.Cleanup;
import io.schemafence.repository.cleanup.CleanupOptions;
import io.schemafence.repository.cleanup.CleanupReport;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.retention.Expiry;
import io.schemafence.repository.verify.BackupVerifier;
import io.schemafence.repository.verify.VerifyOptions;
import io.schemafence.repository.verify.VerifyReport;
import io.schemafence.store.MeteredObjectStore;
import io.schemafence.testkit.bench.Report;
import io.schemafence.testkit.cluster.Cli;
import io.schemafence.testkit.cluster.ConfigFile;
import io.schemafence.testkit.process.JvmProfile;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Measures {@code list}, {@code verify}, the reads of restore planning, and {@code cleanup} on a generated repository. */
public final class RepositoryBenchmark {
    public static final String MAIN_FIGURE = "cleanup after the oldest expires s";

    private static final String ACTOR = "benchmark";

    private static final int THREAD_COUNT = 8;

    private final Path directory;
    private final RepositoryShape shape;
    private final Report report;
    private final PlaceholderStore placeholders;
    private final MeteredObjectStore store;
    private final Catalog catalog;

    /** Prepares a benchmark in the empty {@code directory}. */
    public RepositoryBenchmark(Path directory, RepositoryShape shape, Report report) {
        this.directory = directory;
        this.shape = shape;
        this.report = report;
        try (Repository repository = Repository.openForWriting(getSettings())) {
            repository.checkWritable();
        }
        placeholders = new PlaceholderStore(Repository.openStore(getSettings()));
        store = new MeteredObjectStore(placeholders);
        catalog = new Catalog(store, Clock.systemUTC(), Runnable::run);
    }

    /** Generates the repository, runs each operation once, and checks its result. */
    public void runBenchmark(boolean includeFullCleanup) {
        List<BackupId> ids = new ArrayList<>();
        report.measureSeconds("set-up", () -> ids.addAll(RepositoryGenerator.generateRepository(placeholders, shape)));
        report.addSample("generated objects", (double) placeholders.countPlaceholders());
        measureOperation(
                "list", () -> checkState(catalog.read().listBackups().size() == ids.size(), "list lacks backups"));
        BackupEntry newest = catalog.read().getBackup(ids.get(ids.size() - 1));
        measurePlanning(newest);
        measureCleanup("cleanup after a middle one expires", ids.get(ids.size() / 2), 0);
        measureCleanup(
                "cleanup after the oldest expires",
                ids.get(0),
                shape.packCount() / NodeManifestGenerator.LIVE_UPLOAD_COUNT + 1);
        if (includeFullCleanup) {
            measureOperation(
                    "full cleanup",
                    () -> checkState(
                            runCleanup(true).deletedObjectCount() == 0, "the incremental cleanups left garbage"));
        }
        measureOperation("verify", () -> {
            VerifyReport result = new BackupVerifier(store, catalog)
                    .verifyBackup(ACTOR, newest, new VerifyOptions(false, 100, Optional.empty()));
            checkState(result.problems().isEmpty(), "the newest backup is damaged");
            report.addSample("verified files", (double) result.fileCount());
        });
    }

    /** Times {@code schemafence list} in a new process, after {@link #runBenchmark}. */
    public void measureListCommand() {
        ConfigFile config = new ConfigFile(directory.resolve("schemafence.yaml"));
        config.putValues(Map.of("repository.uri", getSettings().uri().toString()));
        for (int run = 0; run < 3; run++) {
            report.measureSeconds("list command", () -> new Cli(config, Map.of(), JvmProfile.STANDARD).runJson("list"));
        }
    }

    /** Reads every source node, as a target node does when the source had many tokens per node. */
    private void measurePlanning(BackupEntry backup) {
        Supplier<Stream<NodeManifestReader>> readers =
                () -> RootManifests.read(store, backup.requireResult().rootManifest()).getNodesList().parallelStream()
                        .map(node -> NodeManifestReader.open(store, node.getManifest()));
        measureOperation(
                "read the sizes of all tables",
                () -> checkState(
                        readers.get().noneMatch(reader -> reader.getTableSizes().isEmpty()), "a node has no table"));
        measureOperation(
                "read the entries of one table",
                () -> checkState(
                        readers.get()
                                .noneMatch(reader -> reader.listEntries(NodeManifestGenerator.getTableId(
                                                shape.backupCount() % NodeManifestGenerator.TABLE_COUNT)::equals)
                                        .isEmpty()),
                        "a node lacks the table"));
    }

    private void measureCleanup(String name, BackupId expired, int dataObjectsPerNode) {
        new Expiry(catalog).expireBackups(ACTOR, List.of(expired), false);
        // Each manifest has a copy.
        long expectedCount = (dataObjectsPerNode + 2L) * shape.nodeCount() + 2;
        measureOperation(name, () -> {
            long deletedCount = runCleanup(false).deletedObjectCount();
            checkState(
                    deletedCount == expectedCount,
                    "cleanup deleted %s objects instead of %s",
                    deletedCount,
                    expectedCount);
            report.addSample(name + " deleted objects", (double) deletedCount);
        });
    }

    private CleanupReport runCleanup(boolean full) {
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
        try {
            return new Cleanup(store, catalog, executor).run(ACTOR, new CleanupOptions(false, full));
        } finally {
            executor.shutdownNow();
        }
    }

    private void measureOperation(String name, Runnable operation) {
        long requestCountBefore = store.getRequestCount();
        report.measureSeconds(name, operation);
        report.addSample(name + " requests", (double) (store.getRequestCount() - requestCountBefore));
    }

    private RepositorySettings getSettings() {
        return RepositorySettings.forDirectory(directory.resolve("repository"));
    }
}
