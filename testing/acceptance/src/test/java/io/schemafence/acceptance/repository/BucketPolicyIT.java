package io.schemafence.acceptance.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import io.schemafence.store.s3.S3ObjectStore;
import io.schemafence.store.s3.S3Settings;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.s3.MinioServer;
import io.schemafence.testkit.s3.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The policies of the distribution allow what each role needs, and nothing that destroys another's objects. */
@Tag("external")
class BucketPolicyIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String PREFIX = "production";

    private static MinioServer server;
    private static Path directory;
    private static TestCluster cluster;
    private static String backupId;

    @BeforeAll
    static void takeBackupWithLeastPrivilege() throws IOException {
        server = (MinioServer) FIXTURE.startMinio();
        directory = FIXTURE.createDirectory();
        createUser("manager", "");
        createUser("reader", "");
        cluster = FIXTURE.startCluster(settings -> configureCluster(settings, "manager"));
        createUser("agent", cluster.getNode(1).getHostId());
        cluster.getAgent(1).kill();
        getS3Settings("agent").forEach(cluster.getAgent(1)::putConfig);
        cluster.getAgent(1).start();
        Orders.createTable(cluster);
        Orders.writeRows(cluster, 0, 100);
        backupId = Orders.takeBackup(cluster);
    }

    @Test
    void agentCanNeitherDeleteNorWriteOutsideItsNodesPrefix() {
        ObjectStore store = openStore("agent");
        String ownKey =
                store.list(ObjectKeys.NODES_PREFIX).findAny().orElseThrow().key();
        assertDenied(() -> store.delete(List.of(ownKey)));
        assertDenied(() -> store.createIfAbsent("catalog/records/0000000009/000000000900.json", new byte[1]));
        assertDenied(() -> store.put(ObjectKeys.createBackupKey(BackupId.parse(backupId), "root"), new byte[1]));
        assertDenied(() -> store.put(
                ObjectKeys.createNodeKey(new HostId(UUID.randomUUID()), BackupId.parse(backupId), "pack"),
                new byte[1]));
    }

    @Test
    void managerCleansUpButCannotDeleteARecord() {
        // A recovery point between the backup and its expiry would pin it for the window.
        cluster.runJson("schedule", "pause");
        String expired = Orders.takeBackup(cluster);
        cluster.runJson("expire", expired, "--yes");
        cluster.runJson("schedule", "resume");
        cluster.runJson("cleanup");

        ObjectStore store = openStore("manager");
        assertThat(store.list("")).noneMatch(object -> object.key().contains(expired));
        String recordKey =
                store.list("catalog/records/").findAny().orElseThrow().key();
        assertDenied(() -> store.delete(List.of(recordKey)));
    }

    @Test
    void readerRestoresWithoutWriting() {
        assertDenied(() -> openStore("reader").put("nodes/object", new byte[1]));
        try (TestCluster target = FIXTURE.startCluster(settings -> configureCluster(settings, "reader"))) {
            target.runJson("verify", backupId, "--read-data");
            target.runJson("restore", backupId, "--read-only");
            Orders.checkRows(target, "shop.orders", 100);
        }
    }

    @Test
    void everyObjectIsEncryptedWithTheKmsKey() {
        List<String> arguments =
                List.of("stat", "--recursive", "--json", "test/" + S3Server.BUCKET + "/" + PREFIX + "/");
        // The client fails if an object that it has listed, such as a heartbeat, is deleted before it reads the
        // metadata.
        String output = await().atMost(Polling.TIMEOUT)
                .ignoreExceptionsMatching(
                        failure -> String.valueOf(failure.getMessage()).contains("Object does not exist"))
                .until(() -> server.runClient(arguments), Objects::nonNull);

        assertThat(output.lines())
                .anyMatch(line -> line.contains("/pack"))
                .allMatch(line -> line.contains(MinioServer.KMS_KEY_ID));
    }

    private static void assertDenied(Runnable request) {
        assertThatThrownBy(request::run).isInstanceOf(StoreException.class).hasMessageContaining("Access Denied");
    }

    private static void configureCluster(ClusterSettings.Builder settings, String role) {
        getS3Settings(role).forEach(server.configureCluster(settings, PREFIX).nodeCount(1)::putConfig);
    }

    private static Map<String, String> getS3Settings(String role) {
        return Map.of(
                "repository.s3.server_side_encryption",
                "aws:kms",
                "repository.s3.kms_key_id",
                MinioServer.KMS_KEY_ID,
                "repository.s3.access_key_id",
                role,
                "repository.s3.secret_access_key_file",
                directory.resolve(role + ".secret").toString());
    }

    private static ObjectStore openStore(String role) {
        return FIXTURE.registerResource(new S3ObjectStore(
                server.getRepositoryUri(PREFIX), S3Settings.forEndpoint(server.getEndpoint(), role, role + "-secret")));
    }

    private static void createUser(String role, String hostId) throws IOException {
        Path template = Path.of(
                System.getProperty("schemafence.checkout"), "distribution/src/main/share/s3-policies", role + ".json");
        Path policy = Files.writeString(
                directory.resolve(role + ".json"),
                Files.readString(template)
                        .replace("BUCKET", S3Server.BUCKET)
                        .replace("PREFIX", PREFIX)
                        .replace("HOST_ID", hostId));
        Files.writeString(directory.resolve(role + ".secret"), role + "-secret");
        runAdminCommand("user", "add", "test", role, role + "-secret");
        runAdminCommand("policy", "create", "test", role, policy.toString());
        runAdminCommand("policy", "attach", "test", role, "--user", role);
    }

    private static void runAdminCommand(String... arguments) {
        server.runClient(Lists.asList("admin", arguments));
    }
}
