package io.schemafence.acceptance.repository;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import io.schemafence.store.s3.S3ObjectStore;
import io.schemafence.store.s3.S3Settings;
import io.schemafence.testkit.s3.MinioServer;
import io.schemafence.testkit.s3.S3Server;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** In a versioned bucket, a new catalog under the same keys would hide the deleted one for good. */
class EmptiedBucketIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void startsNoNewCatalogUntilAnAdoption() {
        S3Server server = FIXTURE.startS3Proxy();
        try (TestCluster cluster = FIXTURE.startCluster(
                        settings -> server.configureCluster(settings, "emptied").nodeCount(1));
                ObjectStore store = openStore(server, "emptied")) {
            Orders.createTable(cluster);
            Orders.writeRows(cluster, 0, 100);
            String backupId = Orders.takeBackup(cluster);

            Map<String, byte[]> objects = emptyBucket(cluster, store);
            assertThat(cluster.runCli("backup").stderr()).contains("repository is missing", "repository adopt");
            assertThat(cluster.runCli("status").exitCode()).isEqualTo(1);
            assertThat(store.list("catalog/records/")).isEmpty();

            stopServices(cluster);
            objects.forEach(store::put);
            cluster.start();
            cluster.runJson("restore", backupId, "--rename", "shop=copy");
            Orders.checkRows(cluster, "copy.orders", 100);

            emptyBucket(cluster, store);
            cluster.runJson("repository", "adopt");
            cluster.runJson("verify", Orders.takeBackup(cluster), "--read-data");
        }
    }

    /** The agents of a cluster that replaces a lost one have never seen the repository. */
    @Test
    @Tag("external")
    void newClusterStartsNoCatalogOverDeleteMarkers() {
        MinioServer server = (MinioServer) FIXTURE.startMinio();
        server.runClient(List.of("version", "enable", "test/" + S3Server.BUCKET));
        try (ObjectStore store = openStore(server, "lost")) {
            store.put("repository.properties", new byte[1]);
            store.delete(List.of("repository.properties"));

            try (TestCluster cluster = FIXTURE.startCluster(
                    settings -> server.configureCluster(settings, "lost").nodeCount(1))) {
                assertThat(cluster.runCli("backup").stderr()).contains("repository is missing", "undelete");
                assertThat(store.list("catalog/records/")).isEmpty();

                cluster.runJson("repository", "adopt");
                cluster.runJson("verify", Orders.takeBackup(cluster));
            }
        }
    }

    private static ObjectStore openStore(S3Server server, String prefix) {
        return new S3ObjectStore(
                server.getRepositoryUri(prefix),
                S3Settings.forEndpoint(server.getEndpoint(), S3Server.ACCESS_KEY, S3Server.SECRET_KEY));
    }

    /** Returns the deleted objects. The services restart. */
    private static Map<String, byte[]> emptyBucket(TestCluster cluster, ObjectStore store) {
        stopServices(cluster);
        Map<String, byte[]> objects =
                store.list("").map(StoredObject::key).collect(Collectors.toMap(key -> key, store::get));
        store.delete(objects.keySet());
        cluster.start();
        return objects;
    }

    private static void stopServices(TestCluster cluster) {
        cluster.getManager(1).stop();
        cluster.getAgent(1).stop();
    }
}
