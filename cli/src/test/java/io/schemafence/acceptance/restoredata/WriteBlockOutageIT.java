package io.schemafence.acceptance.restoredata;

import com.datastax.oss.driver.api.core.servererrors.InvalidConfigurationInQueryException;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.fault.TcpProxy;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.s3.S3Server;
import java.net.InetSocketAddress;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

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

    @Test
    void outageEndsTheBlockAndLosesNoLaterWrite() {
        String backupId = Restores.createAndBackUpItems(cluster, "shop", 1);
        SafetyBackups.throttleUploads(cluster, "shop");
        String restoreId = Restores.startRestore(cluster, backupId, "--replace", "--yes");
        Polling.waitUntil("writes are blocked", WriteBlockOutageIT::hasWriteBlock);

        storeProxy.setBlocked(true);
        try {
            Polling.waitUntil("a write is acknowledged", () -> tryInsertKey(1000));
        } finally {
            storeProxy.setBlocked(false);
        }

        Polling.waitUntil(
                "the store is reachable",
                () -> cluster.runCli("rate-limit", "unlimited").exitCode() == 0);
        SafetyBackups.assertNoWriteIsLost(cluster, "shop", Restores.awaitEnd(cluster, restoreId), Set.of(1000));
    }

    private static boolean tryInsertKey(int key) {
        try {
            cluster.executeCql("INSERT INTO shop.items (k, v) VALUES (?, 0x01)", key);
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
