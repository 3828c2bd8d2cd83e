package io.schemafence.agent.log;

import io.schemafence.agent.reuse.ChecksummedFiles;
import io.schemafence.protocol.log.RetainedRuns;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The local copy of a {@link RunList}. Any earlier copy is safe, because the plugin starts a new log unless it still has
 * every record after the copy's end. It is not synced: a power loss ends the log of a running node anyway.
 */
final class RunCheckpoint {
    private static final Logger LOG = LoggerFactory.getLogger(RunCheckpoint.class);

    private final Path file;

    RunCheckpoint(Path directory) {
        this.file = directory.resolve("runs");
    }

    /** Returns empty if the file is absent, unreadable or corrupt. */
    Optional<RunList> readRuns() {
        try {
            RetainedRuns runs = RetainedRuns.parseFrom(ChecksummedFiles.readFile(file));
            return Optional.of(new RunList(runs.getLogId(), runs.getStart(), runs.getRunsList()));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            LOG.warn("Ignoring the log checkpoint {}: {}", file, e.toString());
            return Optional.empty();
        }
    }

    /** Replaces the file atomically, and returns its length. */
    int writeRuns(RunList runs) {
        byte[] bytes = RetainedRuns.newBuilder()
                .setLogId(runs.logId())
                .setStart(runs.start())
                .addAllRuns(runs.runs())
                .build()
                .toByteArray();
        Path temporaryFile = file.resolveSibling("runs.tmp");
        try {
            ChecksummedFiles.writeFile(temporaryFile, bytes);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            return bytes.length;
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "Cannot write " + file + ", so a restart of the agent would start a new log: " + e, e);
        }
    }

    void deleteRuns() {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot delete " + file + ": " + e, e);
        }
    }
}
