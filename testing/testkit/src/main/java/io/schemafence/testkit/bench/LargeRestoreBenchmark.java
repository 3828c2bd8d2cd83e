package io.schemafence.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.process.Directories;
import java.util.List;

/** Times restores that are bound by their data: into other tokens, with {@code --own-files}, and with the peers. */
public final class LargeRestoreBenchmark {
    private final BenchmarkEnvironment environment;
    private final BenchmarkSettings settings;
    private final Report report;

    public LargeRestoreBenchmark(BenchmarkEnvironment environment) {
        this.environment = environment;
        settings = environment.getSettings();
        report = environment.getReport();
    }

    /** Writes the log, and returns the name of the main figure. Every table must have a base. */
    public String runRestores() {
        LocalCluster source = environment.getSource();
        environment.writeRows(
                settings.shape().changedTableCount(), settings.shape().changedBytes());
        String backupId = source.getCli()
                .runJson("backup", "--require-all-replicas")
                .get("id")
                .asText();
        for (Peer.Tool tool : settings.peers()) {
            List<Peer> peers = environment.createPeers(tool);
            peers.parallelStream().forEach(Peer::prepareBackup);
            peers.parallelStream().forEach(Peer::runBackup);
        }
        source.close();
        source.getNodes().forEach(node -> Directories.deleteRecursively(node.getDataDirectory()));
        for (int run = 0; run < settings.runCount(); run++) {
            environment.setTargetHasOtherTokens(false);
            measureRestore("own-files restore", "restore", backupId, "--own-files");
            settings.peers().forEach(new RestoreBenchmark(environment)::measurePeerRestore);
            environment.setTargetHasOtherTokens(true);
            measureRestore("restore", "restore", backupId);
            double storeRate = environment.measureStoreRead();
            report.addSample("store read MB/s", storeRate);
            report.addSample("restore % of the store's rate", 100 * report.getLastSample("restore MB/s") / storeRate);
        }
        return "restore s";
    }

    private void measureRestore(String name, String... command) {
        environment.checkRestore(name, environment.getWrittenRows(), (target, client) -> {
            JsonNode restore = target.getCli().runJson(command);
            report.addSample(
                    name + " downloaded MB", restore.get("downloaded_bytes").asDouble() / 1e6);
            report.addSample(
                    name + " imported MB", restore.get("restored_bytes").asDouble() / 1e6);
        });
        report.addSample(
                name + " MB/s", report.getLastSample(name + " downloaded MB") / report.getLastSample(name + " s"));
        report.addSample(
                name + " agents' CPU s per imported GB",
                report.getLastSample(name + " agent CPU s")
                        * settings.shape().nodeCount()
                        * 1e3
                        / report.getLastSample(name + " imported MB"));
    }
}
