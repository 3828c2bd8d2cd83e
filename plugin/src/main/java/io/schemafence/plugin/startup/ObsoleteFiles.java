package io.schemafence.plugin.startup;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Deletes the inputs of committed compactions where Cassandra would not, or would refuse to start. A pin keeps such a file
 * for minutes, so a crash often leaves some. See journal/pins-outlast-drain.md and journal/sai-pin-prevents-start.md.
 */
final class ObsoleteFiles {
    private static final Pattern TRANSACTION_LOG = Pattern.compile("([a-z]+-)?.{2}_txn_.*\\.log");
    private static final Pattern COMMIT_RECORD = Pattern.compile("COMMIT:\\[,0,0]\\[\\d+]");

    /** The group is the absolute path of an SSTable's files, up to the name of the component. */
    private static final Pattern REMOVE_RECORD = Pattern.compile("REMOVE:\\[(/[^,]*-),\\d+,\\d+]\\[\\d+]");

    private ObsoleteFiles() {}

    /** No SSTable may be open. */
    static void deleteObsoleteFiles(List<Path> dataDirectories) throws IOException {
        List<Path> transactionLogs = dataDirectories.stream()
                .flatMap(ObsoleteFiles::streamChildren)
                .flatMap(ObsoleteFiles::streamChildren)
                .flatMap(ObsoleteFiles::streamChildren)
                .filter(file ->
                        TRANSACTION_LOG.matcher(file.getFileName().toString()).matches())
                .toList();
        for (Path transactionLog : transactionLogs) {
            List<String> records = Files.readAllLines(transactionLog, StandardCharsets.ISO_8859_1);
            if (COMMIT_RECORD.matcher(Iterables.getLast(records, "")).matches()) {
                for (String record : records) {
                    Matcher removal = REMOVE_RECORD.matcher(record);
                    if (removal.matches()) {
                        deleteInput(transactionLog.resolveSibling(""), Path.of(removal.group(1)));
                    }
                }
            }
        }
    }

    /** Cassandra looks for the files only at {@code recordedPrefix}, and checks their times, which are wrong without Data.db. */
    private static void deleteInput(Path tableDirectory, Path recordedPrefix) throws IOException {
        String prefix = recordedPrefix.getFileName().toString();
        if (!tableDirectory.equals(recordedPrefix.getParent())
                || Files.notExists(tableDirectory.resolve(prefix + "Data.db"))) {
            for (Path file : MoreFiles.listFiles(tableDirectory)) {
                if (file.getFileName().toString().startsWith(prefix)) {
                    Files.delete(file);
                }
            }
        }
    }

    /** Returns none for a file, or for a directory that Cassandra cannot read either, such as lost+found. */
    private static Stream<Path> streamChildren(Path directory) {
        return Stream.ofNullable(directory.toFile().listFiles())
                .flatMap(Arrays::stream)
                .map(File::toPath);
    }
}
