package io.schemafence.testkit.process;

import com.google.common.io.MoreFiles;
import java.nio.file.Files;
import java.nio.file.Path;

/** Operations on the working directories of child processes. */
public final class Directories {
    private Directories() {}

    /** Deletes {@code directory} if it exists. Symbolic links are not followed. */
    public static void deleteRecursively(Path directory) {
        if (Files.exists(directory)) {
            Unchecked.run(() -> MoreFiles.deleteRecursively(directory));
        }
    }
}
