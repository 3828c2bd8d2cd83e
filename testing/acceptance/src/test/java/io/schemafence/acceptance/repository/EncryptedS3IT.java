package io.schemafence.acceptance.repository;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.repository.encryption.Keysets;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.s3.S3ObjectStore;
import io.schemafence.store.s3.S3Settings;
import io.schemafence.testkit.cluster.Cli;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.cluster.ConfigFile;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.s3.S3Server;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Client-side encryption, from key creation to restore, on S3. */
class EncryptedS3IT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String KEY_SETTING = "repository.encryption_key_file";

    @Test
    void backupThatSpansAKeyRotationRestoresOnlyWithBothKeys() throws IOException {
        S3Server server = FIXTURE.startS3Proxy();
        Path keyFile = FIXTURE.createDirectory().resolve("keyset.json");
        long firstKeyId = Keysets.createKeyFile(keyFile);
        Path outdatedKeyFile = Files.copy(keyFile, keyFile.resolveSibling("outdated.json"));
        Consumer<ClusterSettings.Builder> customizer = settings ->
                server.configureCluster(settings, "encrypted").nodeCount(1).putConfig(KEY_SETTING, keyFile.toString());
        CompletableFuture<TestCluster> targetStart = FIXTURE.startClusterAsync(customizer);
        ObjectStore bucket = FIXTURE.registerResource(new S3ObjectStore(
                server.getRepositoryUri("encrypted"),
                S3Settings.forEndpoint(server.getEndpoint(), S3Server.ACCESS_KEY, S3Server.SECRET_KEY)));

        try (TestCluster source = FIXTURE.startCluster(customizer)) {
            Orders.createTable(source);
            Orders.writeRows(source, 0, 200);
            Orders.takeBackup(source);
            long secondKeyId = source.runJson("key", "add").path("key_id").asLong();
            source.runJson("key", "promote", Long.toString(secondKeyId));
            Polling.waitUntil("the running agent uses the new key", () -> {
                Orders.takeBackup(source);
                return readKeyIds(bucket, ObjectKeys.NODES_PREFIX).contains(secondKeyId);
            });
            Orders.writeRows(source, 200, 300);
            assertThat(source.runJson("backup").path("uploaded_bytes").asLong()).isLessThan(150L * Orders.ROW_SIZE);
            assertThat(readKeyIds(bucket, ObjectKeys.NODES_PREFIX, ObjectKeys.BACKUPS_PREFIX, "catalog/records/"))
                    .containsOnly(firstKeyId, secondKeyId);
        }

        TestCluster target = targetStart.join();
        Cli cli = target.getCli();
        ConfigFile outdated = cli.configFile()
                .writeCopy(keyFile.resolveSibling("outdated.yaml"), Map.of(KEY_SETTING, outdatedKeyFile.toString()));
        CommandResult refused = new Cli(outdated, cli.environment(), cli.profile()).run("verify", "latest");
        assertThat(refused.exitCode()).isNotZero();
        assertThat(refused.stderr()).contains("Install the current key file");

        target.runJson("verify", "latest", "--read-data");
        target.runJson("restore", "latest");
        Orders.checkRows(target, "shop.orders", 300);
    }

    /** Returns the key IDs with which the stored objects begin. */
    private static Set<Long> readKeyIds(ObjectStore bucket, String... prefixes) {
        return Stream.of(prefixes)
                .flatMap(bucket::list)
                .map(object -> Integer.toUnsignedLong(ByteBuffer.wrap(bucket.readRange(object.key(), 1, Integer.BYTES))
                        .getInt()))
                .collect(Collectors.toSet());
    }
}
