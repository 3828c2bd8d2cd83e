package io.schemafence.agent.download;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.UnreadableReplicaException;
import io.schemafence.store.EncryptionKeyException;
import io.schemafence.store.file.DurableDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/** The saved files that a download has left out because they are missing or corrupt. Thread-safe. */
final class Omissions {
    private static final String DIRECTORY_NAME = "incomplete";
    private static final String LIST_FILE_NAME = "missing.txt";
    private static final int MAX_REPORTED_COUNT = 5;

    private final Set<String> descriptions = new ConcurrentSkipListSet<>();
    private final Set<String> damagedKeys = new ConcurrentSkipListSet<>();

    /** Records {@code failure}, or throws it if a missing key is the cause, which is no damage. */
    void addFailure(PlannedTable table, UnreadableReplicaException failure) {
        if (Throwables.getRootCause(failure) instanceof EncryptionKeyException) {
            throw failure;
        }
        descriptions.add(table.getQualifiedName() + ": " + failure.getMessage());
        failure.findDamagedKey().ifPresent(damagedKeys::add);
    }

    /** Returns where the schema files of {@code directory} go, which is itself only if nothing is missing so far. */
    Path createSchemaDirectory(Path directory) throws IOException {
        return descriptions.isEmpty()
                ? directory
                : Files.createDirectories(directory.resolve(DIRECTORY_NAME), DurableDirectories.MODE);
    }

    /** If a file was left out, writes the list of all such files, and throws {@link IncompleteDownloadException}. */
    void requireNone(Path outputDirectory) throws IOException {
        if (!descriptions.isEmpty()) {
            Path list = Files.write(createSchemaDirectory(outputDirectory).resolve(LIST_FILE_NAME), descriptions);
            throw new IncompleteDownloadException(
                    "The download is incomplete. "
                            + String.join("; ", Iterables.limit(descriptions, MAX_REPORTED_COUNT))
                            + ". All other files were written, but they can hold rows that the missing ones delete. "
                            + list
                            + " names the " + descriptions.size() + " missing files",
                    damagedKeys);
        }
    }
}
