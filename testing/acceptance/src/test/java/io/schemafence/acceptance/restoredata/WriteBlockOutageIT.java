package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.servererrors.InvalidConfigurationInQueryException;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.operations.RestClient;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.fault.TcpProxy;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.s3.S3Server;
import java.net.InetSocketAddress;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts the store off while {@code restore --replace} blocks writes. */
class WriteBlockOutageIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static TcpProxy storeProxy;

    @BeforeAll
    static void startCluster() {
        S3Server server = FIXTURE.startS3Proxy();
        storeProxy = FIXTURE.registerResource(new TcpProxy(
                FIXTURE.reserveSubnet() + ".1",
                0,
                new InetSocketAddress(
                        server.getEndpoint().getHost(), server.getEndpoint().getPort())));
        cluster = FIXTURE.startCluster(settings -> server.configureCluster(settings, "outage")
                .s3Endpoint(storeProxy.getHttpEndpoint())
                .nodeCount(1)
                .continuous(true)
                .putConfig(ClusterSettings.WINDOW_KEY, "1d"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void outageEndsTheBlockAndLosesNoLaterWrite(boolean restartsManager) {
        String keyspace = "shop_" + restartsManager;
        String backupId = Restores.createAndBackUpItems(cluster, keyspace, 1);
        SafetyBackups.throttleUploads(cluster, keyspace);
        String restoreId = Restores.startRestore(cluster, backupId, "--replace", "--yes");
        Polling.waitUntil("writes are blocked", WriteBlockOutageIT::hasWriteBlock);

        storeProxy.setBlocked(true);
        try {
            RestClient client = RestClient.create(
                    cluster.getCli().configFile().path(), cluster.getManager(1).getUrl());
            assertThat(client.sendGet("/api/v1/restores/" + restoreId + "?wait_ms=1")
                            .body())
                    .as("progress without the store")
                    .contains("running");
            if (restartsManager) {
                cluster.getManager(1).kill();
                cluster.getManager(1).launch();
            }
            Polling.waitUntil("a write is acknowledged", () -> tryInsertKey(keyspace, 1000));
        } finally {
            storeProxy.setBlocked(false);
        }

        Polling.waitUntil(
                "the store is reachable",
                () -> cluster.runCli("rate-limit", "unlimited").exitCode() == 0);
        SafetyBackups.assertNoWriteIsLost(cluster, keyspace, Restores.awaitEnd(cluster, restoreId), Set.of(1000));
    }

    private static boolean tryInsertKey(String keyspace, int key) {
        try {
            cluster.executeCql("INSERT INTO " + keyspace + ".items (k, v) VALUES (?, 0x01)", key);
            return true;
        } catch (InvalidConfigurationInQueryException e) {
            return false;
        }
    }

    private static boolean hasWriteBlock() {
        return cluster.executeCql("SELECT trigger_name FROM system_schema.triggers")
                        .one()
                != null;
    }
}
