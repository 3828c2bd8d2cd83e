package io.schemafence.testkit.bench;

import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.dataset.Dataset;
import io.schemafence.testkit.dataset.RowChecker;
import io.schemafence.testkit.dataset.RowClient;

/** Times restores of a whole backup into an empty cluster, and of one table into the live cluster. */
final class RestoreBenchmark {
    private final BenchmarkEnvironment environment;

    RestoreBenchmark(BenchmarkEnvironment environment) {
        this.environment = environment;
    }

    String runRestores() {
        BenchmarkSettings settings = environment.getSettings();
        String backupId = environment.measureBackup("first backup");
        for (Peer.Tool tool : settings.peers()) {
            Peer peer = environment.createPeer(tool);
            peer.prepareBackup();
            peer.runBackup();
        }
        for (int run = 0; run < settings.runCount(); run++) {
            measureTableRestore(backupId, run);
        }
        environment.getSource().close();
        for (int run = 0; run < settings.runCount(); run++) {
            environment.checkBackup(backupId, environment.getWrittenRows());
            settings.peers().forEach(this::measurePeerRestore);
        }
        return "restore s";
    }

    void measurePeerRestore(Peer.Tool tool) {
        Peer peer = environment.createPeer(tool);
        environment.checkRestore(
                tool + " restore",
                environment.getWrittenRows(),
                (target, client) -> peer.runRestore(environment.getDataset(), target.getNode(1), client));
    }

    private void measureTableRestore(String backupId, int run) {
        LocalCluster source = environment.getSource();
        int tableIndex = (10 + run) % environment.getDataset().tableCount();
        String targetName = Dataset.getKeyspaceName(tableIndex) + ".restored" + run;
        String sourceName = Dataset.getQualifiedName(tableIndex);
        environment
                .getReport()
                .measureSeconds(
                        "one-table restore",
                        () -> source.getCli()
                                .runJson(
                                        "restore",
                                        backupId,
                                        "--include",
                                        sourceName,
                                        "--rename",
                                        sourceName + "=" + targetName));
        try (RowClient client = TestNodes.openClient(source.getNode(1))) {
            new RowChecker(environment.getDataset(), environment.getWrittenRows())
                    .checkTable(client, tableIndex, targetName);
        }
    }
}
