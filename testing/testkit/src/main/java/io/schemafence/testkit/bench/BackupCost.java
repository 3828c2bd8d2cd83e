package io.schemafence.testkit.bench;

import static com.google.common.base.Preconditions.checkState;

import io.schemafence.testkit.process.ManagedProcess;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What an agent logs about one backup. {@code newBytes} is the size of the files and images that were not stored. */
record BackupCost(long newBytes, long readBytes, long uploadedBytes, long repackedBytes, long requestCount) {
    static BackupCost readFromLog(ManagedProcess agent, String backupId) {
        Matcher line = Pattern.compile(
                        "Backup " + backupId
                                + ": found (\\d+) new bytes, read (\\d+), uploaded (\\d+) and repacked (\\d+), with (\\d+) store requests")
                .matcher(agent.readLog());
        checkState(line.find(), "%s does not give the cost of backup %s", agent.getLogFile(), backupId);
        return new BackupCost(
                Long.parseLong(line.group(1)),
                Long.parseLong(line.group(2)),
                Long.parseLong(line.group(3)),
                Long.parseLong(line.group(4)),
                Long.parseLong(line.group(5)));
    }

    /** Adds each figure, and the limits: 1.1 times the new bytes plus 100 KB, and 20 requests plus one per 16 MiB. */
    void addSamples(Report report, String name) {
        report.addSample(name + " new MB", newBytes / 1e6);
        report.addSample(name + " upload limit MB", 1.1 * newBytes / 1e6 + 0.1);
        report.addSample(name + " repacked MB", repackedBytes / 1e6);
        report.addSample(name + " read MB", readBytes / 1e6);
        report.addSample(name + " store requests", (double) requestCount);
        report.addSample(name + " store request limit", (double) (20 + ((uploadedBytes + repackedBytes) >> 24)));
    }
}
