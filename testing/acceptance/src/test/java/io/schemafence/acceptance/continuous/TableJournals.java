package io.schemafence.acceptance.continuous;

import com.google.protobuf.InvalidProtocolBufferException;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.log.JournalRecord;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads and edits the file from which a plugin continues its log after a crash. */
public final class TableJournals {
    private TableJournals() {}

    /** Takes a backup, and waits until the plugin of node {@code number} has recorded that the log is stored up to its cut. */
    static void awaitStoredLog(TestCluster cluster, int number, String table) {
        String logId = ContinuousBackups.readLogStatus(cluster, cluster.getAgent(number))
                .getLogId();
        long position =
                ContinuousBackups.readTable(
                                cluster, ContinuousBackups.takeBackup(cluster, "--require-all-replicas"), table)
                        .stream()
                        .map(stored -> stored.manifest().getCut())
                        .filter(cut -> cut.getLogId().equals(logId))
                        .findFirst()
                        .orElseThrow()
                        .getPosition();
        Polling.waitUntil(
                "the journal has stored position " + position,
                () -> Unchecked.call(() -> readRecords(cluster.getNode(number))).stream()
                        .map(record -> record.hasLog() ? record.getLog() : record.getLogChange())
                        .anyMatch(log -> log.getStoredPosition() >= position));
    }

    /** Makes the journal of a stopped node look as if its machine had been restarted since. */
    public static void changeBootId(CassandraNode node) throws IOException {
        List<JournalRecord> records = readRecords(node);
        try (OutputStream output = Files.newOutputStream(getFile(node))) {
            for (JournalRecord record : records) {
                JournalRecord.Builder changed = record.toBuilder();
                if (record.hasHeader()) {
                    changed.getHeaderBuilder().setBootId("earlier");
                }
                changed.build().writeDelimitedTo(output);
            }
        }
    }

    private static List<JournalRecord> readRecords(CassandraNode node) throws IOException {
        List<JournalRecord> records = new ArrayList<>();
        try (InputStream input = new ByteArrayInputStream(Files.readAllBytes(getFile(node)))) {
            for (JournalRecord record; (record = JournalRecord.parseDelimitedFrom(input)) != null; ) {
                records.add(record);
            }
        } catch (InvalidProtocolBufferException e) {
            // The plugin is writing the last record.
        }
        return records;
    }

    private static Path getFile(CassandraNode node) {
        return node.getDataDirectory().resolve("schemafence-plugin/table-journal");
    }
}
