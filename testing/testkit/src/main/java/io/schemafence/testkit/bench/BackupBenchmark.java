package io.schemafence.testkit.bench;

import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.dataset.StreamPrefix;
import io.schemafence.testkit.process.Directories;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Times backups of an idle node, alternating with the peers on the same data. */
public final class BackupBenchmark {
    private final BenchmarkEnvironment environment;
    private final BenchmarkSettings settings;
    private final Report report;
    private final Map<String, List<StreamPrefix>> uncheckedBackups = new LinkedHashMap<>();

    public BackupBenchmark(BenchmarkEnvironment environment) {
        this.environment = environment;
        settings = environment.getSettings();
        report = environment.getReport();
    }

    /** Each tool meets an increment in the memtables, with everything older already in its own repository. */
    public String runIncrementalBackups() {
        uncheckedBackups.put(measureBackup("first backup"), environment.getWrittenRows());
        settings.peers().forEach(tool -> measurePeer(tool, "first backup"));
        for (int run = 0; run < settings.runCount(); run++) {
            writeIncrement();
            uncheckedBackups.put(measureBackupWithCost("incremental backup"), environment.getWrittenRows());
            measureBackupWithCost("unchanged backup");
            environment.flushTables();
            measureBackupWithCost("backup after flush");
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
        measureBackupAfterRestart();
        environment.getSource().close();
        uncheckedBackups.forEach(environment::checkBackup);
        return "incremental backup s";
    }

    /** Backs up and restores all data in each run. Only one repository holds data at a time, to bound the disk space. */
    public String runFirstBackups() {
        for (int run = 0; run < settings.runCount(); run++) {
            double diskRate =
                    Roofline.measureDiskRead(environment.getSource().getNode(1).getDataDirectory());
            report.addSample("disk read MB/s", diskRate);
            double storeRate = environment.measureStoreWrite();
            report.addSample("store write MB/s", storeRate);
            String backupId = measureBackup("first backup");
            double rate = report.getLastSample("first backup uploaded MB") / report.getLastSample("first backup s");
            report.addSample("first backup MB/s", rate);
            report.addSample(
                    "first backup % of the slower of disk and store", 100 * rate / Math.min(diskRate, storeRate));
            recordPeakMemory();
            new RestoreBenchmark(environment)
                    .measureRestoreRate(backupId, report.getLastSample("first backup uploaded MB"));
            environment.deleteBackup(backupId);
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
        ServiceProcess agent = environment.getSource().getAgent(1);
        double startCpuSeconds = getCpuSeconds();
        double startAgentCpuSeconds = ProcessUsage.getCpuSeconds(agent);
        long startReadBytes = ProcessUsage.getReadBytes(agent);
        String backupId = environment.measureBackup(name);
        report.addSample(name + " CPU s", getCpuSeconds() - startCpuSeconds);
        report.addSample(name + " agent CPU s", ProcessUsage.getCpuSeconds(agent) - startAgentCpuSeconds);
        report.addSample(
                name + " agent file and socket reads MB", (ProcessUsage.getReadBytes(agent) - startReadBytes) / 1e6);
        return backupId;
    }

    private String measureBackupWithCost(String name) {
        String backupId = measureBackup(name);
        BackupCost.readFromLog(environment.getSource().getAgent(1), backupId).addSamples(report, name);
        return backupId;
    }

    /** The agent also loses its state directory, which is the most expensive restart. */
    private void measureBackupAfterRestart() {
        ServiceProcess agent = environment.getSource().getAgent(1);
        agent.stop();
        Directories.deleteRecursively(agent.getStateDirectory());
        agent.start();
        writeIncrement();
        uncheckedBackups.put(measureBackupWithCost("backup after agent restart"), environment.getWrittenRows());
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
