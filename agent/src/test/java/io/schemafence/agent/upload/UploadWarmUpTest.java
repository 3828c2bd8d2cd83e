package io.schemafence.agent.upload;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.store.MemoryObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UploadWarmUpTest {
    @Test
    void leavesNothingInRepositoryOrStateDirectory(@TempDir Path stateDirectory)
            throws IOException, InterruptedException {
        MemoryObjectStore store = new MemoryObjectStore();
        Path directory = Files.createDirectory(stateDirectory.resolve("warm-up"));
        Files.writeString(directory.resolve("pa-1-big-Data.db"), "left by a killed agent");

        UploadWarmUp.runWarmUp(
                new Uploader(store, stateDirectory.resolve("cache"), Runnable::run), directory, Runnable::run);

        assertThat(store.list("")).isEmpty();
        assertThat(stateDirectory).isEmptyDirectory();
    }
}
