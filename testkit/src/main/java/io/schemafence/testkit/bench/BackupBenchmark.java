package io.schemafence.testkit.bench;

import io.schemafence.testkit.dataset.StreamPrefix;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Times backups of an idle node, alternating with the peers on the same data. */
final class BackupBenchmark {
    private final BenchmarkEnvironment environment;
    private final BenchmarkSettings settings;
    private final Report report;
    private final Map<String, List<StreamPrefix>> uncheckedBackups = new LinkedHashMap<>();

    BackupBenchmark(BenchmarkEnvironment environment) {
        this.environment = environment;
        settings = environment.getSettings();
        report = environment.getReport();
    }

    /** Each tool meets an increment in the memtables, with everything older already in its own repository. */
    String runIncrementalBackups() {
        uncheckedBackups.put(measureBackup("first backup"), environment.getWrittenRows());
        settings.peers().forEach(tool -> measurePeer(tool, "first backup"));
        for (int run = 0; run < settings.runCount(); run++) {
            writeIncrement();
            uncheckedBackups.put(measureBackup("incremental backup"), environment.getWrittenRows());
            measureBackup("unchanged backup");
            environment.flushTables();
            measureBackup("backup after flush");
            for (Peer.Tool tool : settings.peers()) {
                measurePeer(tool, "backup after flush");
                measurePeer(tool, "unchanged backup");
                writeIncrement();
                measurePeer(tool, "incremental backup");
                environment.flushTables();
                environment.getSource().getCli().runJson("backup");
            }
        }
        recordPeakMemory();
        environment.getSource().close();
        uncheckedBackups.forEach(environment::checkBackup);
        return "incremental backup s";
    }

    /** Backs up and restores all data in each run. Only one repository holds data at a time, to bound the disk space. */
    String runFirstBackups() {
        for (int run = 0; run < settings.runCount(); run++) {
            String backupId = measureBackup("first backup");
            recordPeakMemory();
            environment.checkBackup(backupId, environment.getWrittenRows());
            environment.getSource().getCli().runJson("expire", backupId, "--yes");
            environment.getSource().getCli().runJson("cleanup");
            for (Peer.Tool tool : settings.peers()) {
                measurePeer(tool, "first backup");
                new RestoreBenchmark(environment).measurePeerRestore(tool);
                environment.deletePeerRepository(tool);
            }
        }
        return "first backup s";
    }

    private void writeIncrement() {
        environment.writeRows(
                settings.shape().changedTableCount(), settings.shape().changedBytes());
    }

    private String measureBackup(String name) {
        double startCpuSeconds = getCpuSeconds();
        String backupId = environment.measureBackup(name);
        report.addSample(name + " CPU s", getCpuSeconds() - startCpuSeconds);
        return backupId;
    }

    private void measurePeer(Peer.Tool tool, String name) {
        Peer peer = environment.createPeer(tool);
        peer.prepareBackup();
        double startCpuSeconds = getCpuSeconds();
        report.measureSeconds(tool + " " + name, peer::runBackup);
        report.addSample(tool + " " + name + " CPU s", getCpuSeconds() - startCpuSeconds);
    }

    private double getCpuSeconds() {
        return BenchmarkEnvironment.getCpuSeconds(environment.getSource());
    }

    private void recordPeakMemory() {
        report.addSample(
                "agent peak resident MiB",
                ProcessUsage.getPeakResidentMebibytes(environment.getSource().getAgent(1)));
        report.addSample(
                "manager peak resident MiB",
                ProcessUsage.getPeakResidentMebibytes(environment.getSource().getManager(1)));
    }
}
