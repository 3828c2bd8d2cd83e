package io.schemafence.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.repository.catalog.ControlEvents;
import io.schemafence.repository.encryption.Keysets;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import io.schemafence.store.file.FileObjectStore;
import io.schemafence.store.s3.S3Settings;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepositoryTest {
    @TempDir
    Path directory;

    @Test
    void readingCreatesNothing() {
        assertThatThrownBy(() -> Repository.openForReading(createSettings(null)))
                .isInstanceOf(MissingRepositoryException.class);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void agentDoesNotWriteToAnUnmountedDirectory() {
        try (ObjectStore store = Repository.openStore(createSettings(null))) {
            assertThatThrownBy(() -> store.put("nodes/a", new byte[1])).hasMessageContaining("mounted on every host");
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void directoryThatIsUnmountedAfterUseFailsEveryRequestUntilItReturns() throws IOException {
        RepositorySettings settings = createSettings(null);
        try (Repository repository = Repository.openForWriting(settings);
                ObjectStore agentStore = Repository.openStore(settings)) {
            appendRecord(repository);
            agentStore.put("nodes/a", new byte[1]);
            Path root = Path.of(settings.uri());
            Path unmounted = Files.move(root, directory.resolve("unmounted"));

            for (ObjectStore store : List.of(agentStore, repository.getStore())) {
                List<ThrowingCallable> requests = List.of(
                        () -> store.put("nodes/b", new byte[1]),
                        () -> store.createIfAbsent("nodes/c", new byte[1]),
                        () -> store.find("nodes/a"),
                        () -> store.findSize("nodes/a"),
                        () -> store.readRange("nodes/a", 0, 1),
                        () -> store.list("nodes/"),
                        () -> store.listDirectories(""),
                        () -> repository.getCatalog().read());
                requests.forEach(request -> assertThatThrownBy(request)
                        .matches(StoreException::isRetryable)
                        .hasMessageContaining("Mount it"));
            }
            assertThat(root).doesNotExist();

            Files.move(unmounted, root);
            agentStore.put("nodes/d", new byte[1]);
            repository.getCatalog().checkNoFault();
        }
    }

    @Test
    void serverThatIgnoresConditionalWritesIsRefused() {
        ObjectStore unconditional = new ForwardingObjectStore(new MemoryObjectStore()) {
            @Override
            public boolean createIfAbsent(String key, byte[] content) {
                put(key, content);
                return true;
            }
        };
        try (Repository repository = new Repository(unconditional, createSettings(null), () -> {})) {
            assertThatThrownBy(() -> appendRecord(repository)).hasMessageContaining("ignores If-None-Match");
        }
        assertThat(unconditional.list("catalog/records/")).isEmpty();
    }

    @Test
    void encryptedRepositoryHidesItsCatalogAndNamesAWrongOrMissingKey() {
        RepositorySettings settings = createSettings("right.json");
        try (Repository repository = Repository.openForWriting(settings)) {
            appendRecord(repository);
        }
        ObjectStore rawStore = new FileObjectStore(Path.of(settings.uri()));
        assertThat(rawStore.list("").map(object -> new String(rawStore.get(object.key()), StandardCharsets.ISO_8859_1)))
                .hasSize(5)
                .noneMatch(text -> text.contains("operator"));
        assertThatThrownBy(() -> Repository.openForReading(createSettings("wrong.json")))
                .hasMessageContaining("Wrong encryption key");
        assertThatThrownBy(() -> Repository.openStore(createSettings(null)).put("nodes/a", new byte[1]))
                .hasMessageContaining("no encryption key file is configured");
        try (Repository repository = Repository.openForReading(settings)) {
            assertThat(repository.getCatalog().read().schedulePaused()).isTrue();
        }
    }

    @Test
    void keyForAnUnencryptedRepositoryAndANewerFormatAreRefused() throws IOException {
        try (Repository repository = Repository.openForWriting(createSettings(null))) {
            repository.checkWritable();
        }
        assertThatThrownBy(() -> Repository.openForReading(createSettings("key.json")))
                .hasMessageContaining("created without encryption");
        Files.writeString(directory.resolve("repository").resolve(RepositoryDescriptor.KEY), "format_version=3\n");
        Files.delete(directory.resolve("repository").resolve(RepositoryDescriptor.COPY_KEY));
        assertThatThrownBy(() -> Repository.openForReading(createSettings(null)))
                .hasMessageContaining("format_version 3");
    }

    @Test
    void everyFlippedByteOfTheDescriptorIsSurvivedAndRepaired() throws IOException {
        RepositorySettings settings = createSettings("key.json");
        try (Repository repository = Repository.openForWriting(settings)) {
            appendRecord(repository);
        }
        Path file = Path.of(settings.uri()).resolve(RepositoryDescriptor.KEY);
        byte[] intact = Files.readAllBytes(file);
        for (int index = 0; index < intact.length; index++) {
            byte[] corrupt = intact.clone();
            corrupt[index] ^= 1;
            Files.write(file, corrupt);
            try (Repository repository = Repository.openForReading(settings)) {
                assertThat(repository.getCatalog().read().schedulePaused()).isTrue();
                assertThat(repository.repairDescriptor(false)).containsExactly(RepositoryDescriptor.KEY);
            }
            assertThat(file).hasBinaryContent(intact);
        }
    }

    @Test
    void lostDescriptorIsRecreatedOnlyWithTheKeyOfTheCatalog() {
        RepositorySettings settings = createSettings("right.json");
        try (Repository repository = Repository.openForWriting(settings)) {
            assertThatThrownBy(() -> repository.repairDescriptor(false)).hasMessageContaining("There is no repository");
            appendRecord(repository);
        }
        new FileObjectStore(Path.of(settings.uri()))
                .delete(List.of(RepositoryDescriptor.KEY, RepositoryDescriptor.COPY_KEY));

        for (RepositorySettings wrong : List.of(createSettings(null), createSettings("wrong.json"))) {
            try (Repository repository = Repository.openForWriting(wrong)) {
                assertThatThrownBy(repository::checkWritable).hasMessageContaining("encryption key file");
                assertThatThrownBy(() -> repository.repairDescriptor(false))
                        .hasMessageContaining("encryption key file");
            }
        }
        try (Repository repository = Repository.openForWriting(settings)) {
            assertThat(repository.repairDescriptor(false)).hasSize(2);
            assertThat(repository.getCatalog().read().schedulePaused()).isTrue();
        }
    }

    @Test
    void invalidUrisAreRefused() {
        for (String uri : List.of(
                "/relative",
                "file://host/path",
                "file:path",
                "s3:///prefix",
                "s3://host:9000/bucket",
                "https://bucket",
                "s3://key:secret@bucket")) {
            assertThatThrownBy(() -> new RepositorySettings(URI.create(uri), S3Settings.DEFAULT, null))
                    .hasMessageContaining("repository uri")
                    .hasMessageNotContaining("secret");
        }
    }

    private static void appendRecord(Repository repository) {
        repository.getCatalog().append("operator", new ControlEvents.SchedulePauseChanged(true));
    }

    private RepositorySettings createSettings(String keyFileName) {
        Path keyFile = keyFileName == null ? null : directory.resolve(keyFileName);
        if (keyFile != null) {
            Keysets.createKeyFile(keyFile);
        }
        return new RepositorySettings(directory.resolve("repository").toUri(), S3Settings.DEFAULT, keyFile);
    }
}
