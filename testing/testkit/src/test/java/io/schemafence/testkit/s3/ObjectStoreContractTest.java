package io.schemafence.testkit.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.store.HedgingObjectStore;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.file.FileObjectStore;
import io.schemafence.store.s3.S3ObjectStore;
import io.schemafence.store.s3.S3Settings;
import io.schemafence.testkit.cluster.SubnetReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Runs the contract against each implementation. */
@SuppressWarnings("ClassCanBeStatic") // JUnit requires nested test classes to be inner classes.
class ObjectStoreContractTest {
    @Nested
    class InMemory extends AbstractObjectStoreTest {
        @Override
        ObjectStore openEmptyStore(Path directory) {
            return new MemoryObjectStore();
        }
    }

    @Nested
    class InDirectory extends AbstractObjectStoreTest {
        @Override
        ObjectStore openEmptyStore(Path directory) {
            return new FileObjectStore(directory.resolve("repository"));
        }

        @Test
        void interruptedWriteIsInvisibleAndIsReclaimed(@TempDir Path root) throws IOException {
            Files.write(Files.createDirectories(root.resolve("a/b")).resolve(".upload-1234"), new byte[10]);
            ObjectStore store = new FileObjectStore(root);
            assertThat(store.list("")).isEmpty();
            store.abortIncompleteUploads("a/");
            assertThat(root).isEmptyDirectory();
        }
    }

    @Nested
    class EncryptedInDirectory extends AbstractObjectStoreTest {
        @Override
        ObjectStore openEmptyStore(Path directory) {
            return addEncryption(new FileObjectStore(directory.resolve("repository")), directory);
        }
    }

    @Nested
    class OnS3Proxy extends OnServer {
        OnS3Proxy() {
            super(S3ProxyServer::new, false);
        }
    }

    @Nested
    class EncryptedOnS3Proxy extends OnServer {
        EncryptedOnS3Proxy() {
            super(S3ProxyServer::new, true);
        }
    }

    @Nested
    @Tag("external")
    class OnMinio extends OnServer {
        OnMinio() {
            super(MinioServer::new, false);
        }
    }

    @Nested
    @Tag("external")
    class EncryptedOnMinio extends OnServer {
        EncryptedOnMinio() {
            super(MinioServer::new, true);
        }
    }

    @TestInstance(TestInstance.Lifecycle.PER_CLASS)
    abstract static class OnServer extends AbstractObjectStoreTest {
        private final BiFunction<Path, String, S3Server> serverFactory;
        private final boolean encrypted;
        private SubnetReservation subnet;
        private S3Server server;

        OnServer(BiFunction<Path, String, S3Server> serverFactory, boolean encrypted) {
            this.serverFactory = serverFactory;
            this.encrypted = encrypted;
        }

        @BeforeAll
        void startServer(@TempDir Path directory) {
            subnet = SubnetReservation.reserveSubnet();
            server = serverFactory.apply(directory, subnet.getSubnet() + ".1");
            server.start();
        }

        @AfterAll
        void stopServer() {
            server.close();
            subnet.close();
        }

        @Override
        ObjectStore openEmptyStore(Path directory) {
            S3Settings settings =
                    S3Settings.forEndpoint(server.getEndpoint(), S3Server.ACCESS_KEY, S3Server.SECRET_KEY);
            ObjectStore store = new HedgingObjectStore(
                    new S3ObjectStore(server.getRepositoryUri("a%20b+c=d/" + ObjectKeys.createToken()), settings));
            return encrypted ? addEncryption(store, directory) : store;
        }
    }
}
