package io.schemafence.testkit.bench;

import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.dataset.Dataset;
import io.schemafence.testkit.dataset.RowChecker;
import io.schemafence.testkit.dataset.RowClient;
import io.schemafence.testkit.process.Unchecked;
import java.util.List;

/** Times restores of a whole backup into an empty cluster, and of one table into the live and an empty cluster. */
public final class RestoreBenchmark {
    private final BenchmarkEnvironment environment;

    public RestoreBenchmark(BenchmarkEnvironment environment) {
        this.environment = environment;
    }

    public String runRestores() {
        BenchmarkSettings settings = environment.getSettings();
        String backupId = environment.measureBackup("first backup");
        for (Peer.Tool tool : settings.peers()) {
            Peer peer = environment.createPeer(tool);
            peer.prepareBackup();
            peer.runBackup();
        }
        for (int run = 0; run < settings.runCount(); run++) {
            measureLiveTableRestore(backupId, run);
        }
        environment.getSource().close();
        for (int run = 0; run < settings.runCount(); run++) {
            measureIsolatedTableRestores(backupId, run);
            environment.checkBackup(backupId, environment.getWrittenRows());
            settings.peers().forEach(this::measurePeerRestore);
        }
        return "restore s";
    }

    /** Restores and checks the repository's only backup, and relates its rate to those of the disk and the store. */
    void measureRestoreRate(String backupId, double megabytes) {
        Report report = environment.getReport();
        double diskRate = Unchecked.call(
                () -> Roofline.measureDiskWrite(environment.getSource().getDirectory(), (long) (megabytes * 1e6)));
        report.addSample("disk write MB/s", diskRate);
        environment.checkBackup(backupId, environment.getWrittenRows());
        // This follows the restore, so that it fills no cache for it.
        double storeRate = environment.measureStoreRead();
        report.addSample("store read MB/s", storeRate);
        double rate = megabytes / report.getLastSample("restore s");
        report.addSample("restore MB/s", rate);
        report.addSample("restore % of the slower of disk and store", 100 * rate / Math.min(diskRate, storeRate));
    }

    void measurePeerRestore(Peer.Tool tool) {
        List<Peer> peers = environment.createPeers(tool);
        environment.checkRestore(
                tool + " restore",
                environment.getWrittenRows(),
                (target, client) -> Peer.runRestores(peers, environment.getDataset(), target, client));
    }

    /** Also times the two statements that any such restore needs, whose cost grows with the target's table count. */
    private void measureLiveTableRestore(String backupId, int run) {
        LocalCluster source = environment.getSource();
        try (RowClient client = TestNodes.openClient(source.getNode(1))) {
            measureTableRestore("one-table restore", backupId, run, "restored" + run, source, client);
            String table = Dataset.getKeyspaceName(0) + ".created" + run;
            environment.getReport().measureSeconds("CREATE and ALTER alone", () -> {
                client.executeStatement("CREATE TABLE " + table + " (key bigint PRIMARY KEY, payload blob)")
                        .join();
                client.executeStatement("ALTER TABLE " + table + " WITH comment = 'altered'")
                        .join();
            });
        }
    }

    /** The target is the same for every {@code --tables}, so these times differ only by the size of the backup. */
    private void measureIsolatedTableRestores(String backupId, int run) {
        environment.runOnEmptyCluster((target, client) -> {
            measureTableRestore("one table into a new cluster", backupId, run, "first", target, client);
            measureTableRestore("one table into it again", backupId, run, "second", target, client);
        });
    }

    private void measureTableRestore(
            String figure, String backupId, int run, String targetTable, LocalCluster target, RowClient client) {
        int tableIndex = (10 + run) % environment.getDataset().tableCount();
        String targetName = Dataset.getKeyspaceName(tableIndex) + "." + targetTable;
        String sourceName = Dataset.getQualifiedName(tableIndex);
        environment
                .getReport()
                .measureSeconds(
                        figure,
                        () -> target.getCli()
                                .runJson(
                                        "restore",
                                        backupId,
                                        "--include",
                                        sourceName,
                                        "--rename",
                                        sourceName + "=" + targetName));
        new RowChecker(environment.getDataset(), environment.getWrittenRows())
                .checkTable(client, tableIndex, targetName);
    }
}
