package io.schemafence.testkit.history;

import com.google.protobuf.ByteString;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupResult;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.manifest.DataEntries;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.pack.Extents;
import io.schemafence.store.MeteredObjectStore;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.file.FileObjectStore;
import io.schemafence.testkit.bench.BenchmarkEnvironment;
import io.schemafence.testkit.bench.ProcessUsage;
import io.schemafence.testkit.bench.Report;
import io.schemafence.testkit.bench.Shape;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.dataset.StreamPrefix;
import io.schemafence.testkit.process.ManagedProcess;
import java.nio.file.Path;
import java.time.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Backs up one node again and again, with flushes and compactions, while its manager applies retention and cleans up. */
public final class HistoryBenchmark {
    public static final String MAIN_FIGURE = "late backup s";

    private static final int EARLY_BACKUP_NUMBER = 30;
    private static final int WINDOW_SIZE = 12;
    private static final int FLUSH_INTERVAL = 3;

    private final BenchmarkEnvironment environment;
    private final LocalCluster source;
    private final Report report;
    private final Map<String, List<StreamPrefix>> rowsByBackup = new HashMap<>();
    private final Map<ManagedProcess, Double> lastCpuSeconds = new HashMap<>();

    /** {@code environment} must use a directory repository, and must not be started yet. */
    public HistoryBenchmark(BenchmarkEnvironment environment) {
        this.environment = environment;
        source = environment.getSource();
        report = environment.getReport();
    }

    /** Compares the backups around the 30th with the last ones, then restores the oldest and the newest retained one. */
    public void runBenchmark(int backupCount) {
        // Only a manager with a schedule applies retention. Any backup that this schedule takes is ignored.
        source.getManager(1)
                .putConfig(
                        "schedules",
                        List.of(Map.of("name", "roles", "cron", "0 0 1 1 *", "include", List.of("system_auth.*"))));
        environment.start();
        Shape shape = environment.getSettings().shape();
        for (int number = 1; number <= backupCount; number++) {
            environment.writeRows(shape.changedTableCount(), shape.changedBytes());
            if (number % FLUSH_INTERVAL == 0) {
                environment.flushTables();
            }
            boolean isEarly = Math.floorDiv(number - EARLY_BACKUP_NUMBER + WINDOW_SIZE / 2, WINDOW_SIZE) == 0;
            String window = number > backupCount - WINDOW_SIZE ? "late" : isEarly ? "early" : "other";
            rowsByBackup.put(environment.measureBackup(window + " backup"), environment.getWrittenRows());
            recordUsage(window + " agent", source.getAgent(1));
            recordUsage(window + " manager", source.getManager(1));
            recordUsage(window + " node", source.getNode(1));
        }
        source.getCli().runJson("expire", "--yes");
        source.getCli().runJson("cleanup");
        List<String> retained = source.getCli().runJson("list").findValuesAsText("id").stream()
                .filter(rowsByBackup::containsKey)
                .toList();
        source.close();
        report.addSample("retained backups", retained.size());
        measureRepository(new FileObjectStore(source.getDirectory().resolveSibling("repository")));
        for (String id : List.of(retained.get(0), retained.get(retained.size() - 1))) {
            environment.checkBackup(id, Objects.requireNonNull(rowsByBackup.get(id)));
        }
    }

    private void recordUsage(String name, ManagedProcess process) {
        double cpuSeconds = ProcessUsage.getCpuSeconds(process);
        report.addSample(
                name + " CPU s", cpuSeconds - Objects.requireNonNullElse(lastCpuSeconds.put(process, cpuSeconds), 0.0));
        report.addSample(name + " peak resident MiB", ProcessUsage.getPeakResidentMebibytes(process));
        Path descriptors = Path.of("/proc/" + process.findPid().orElseThrow(), "fd");
        report.addSample(
                name + " open files",
                Objects.requireNonNull(descriptors.toFile().list()).length);
    }

    private void measureRepository(ObjectStore store) {
        MeteredObjectStore metered = new MeteredObjectStore(store);
        CatalogState state = new Catalog(metered, Clock.systemUTC(), Runnable::run).read();
        report.addSample("catalog requests of list", (double) metered.getRequestCount());
        Map<ByteString, Long> lengthsBySha256 = new HashMap<>();
        state.listBackups().stream()
                .flatMap(backup ->
                        RootManifests.read(store, backup.requireResult().rootManifest()).getNodesList().stream())
                .forEach(node -> NodeManifestReader.open(store, node.getManifest())
                        .forEachEntry(
                                tableId -> true,
                                entry -> DataEntries.listExtents(entry)
                                        .forEach(extent -> lengthsBySha256.put(
                                                extent.getBlob().getSha256(),
                                                (long) Extents.getContentLength(extent)))));
        double storedBytes =
                store.list("").mapToDouble(object -> (double) object.size()).sum();
        report.addSample("stored MB", storedBytes / 1e6);
        List<BackupResult> results =
                state.listBackups().stream().map(BackupEntry::requireResult).toList();
        report.addSample(
                "MB uploaded by the retained backups",
                results.stream()
                        .mapToDouble(result -> result.uploadedBytes() / 1e6)
                        .sum());
        report.addSample(
                "MB repacked by the retained backups",
                results.stream()
                        .mapToDouble(result -> result.repackedBytes() / 1e6)
                        .sum());
        for (String kind : List.of("pack", "segment", "manifest")) {
            report.addSample(
                    "stored " + kind + " MB",
                    store.list(ObjectKeys.NODES_PREFIX)
                            .filter(object -> ObjectKeys.hasKind(object.key(), kind))
                            .mapToDouble(object -> object.size() / 1e6)
                            .sum());
        }
        report.addSample(
                "stored bytes per distinct retained byte",
                storedBytes
                        / lengthsBySha256.values().stream()
                                .mapToDouble(Long::doubleValue)
                                .sum());
    }
}
