package io.schemafence.acceptance.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.repository.Orders;
import io.schemafence.agent.attach.AttachSettings;
import io.schemafence.agent.attach.PluginAttacher;
import io.schemafence.protocol.log.ReadLogRequest;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import io.schemafence.protocol.plugin.PluginBuild;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.protocol.plugin.SnapshotAttemptRequest;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Installation;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Optional;
import java.util.jar.JarOutputStream;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Loads the plugin into a node that was started without it. */
class AttachIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final Path INSTALLED_JARS =
            Installation.getCurrent().getPluginJar().getParent();

    @Test
    void attachesAgainAfterUpgradeAndRestart() throws IOException {
        CassandraNode node = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                        .cmsCount(1)
                        .disableServices()
                        .configureNodes(nodeSettings -> nodeSettings.pluginEnabled(false)))
                .getNode(1);
        PluginProbe plugin = new PluginProbe(node);
        ByteString fingerprint;
        try (PluginAttacher attacher = startAttacher(node, INSTALLED_JARS)) {
            fingerprint = plugin.awaitReady().getNodeFingerprint();
        }
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(node.getPluginSocket())))
                .isEqualTo("rw-------");
        PluginProbe.OpenSnapshot oldSnapshot = plugin.openSnapshot("*.*");

        Path upgradedJars = createUpgrade();
        String upgradedBuildId = PluginBuild.computeId(upgradedJars);
        assertThat(getBuildId(plugin)).isNotEqualTo(upgradedBuildId);
        try (PluginAttacher attacher = startAttacher(node, upgradedJars)) {
            await().atMost(Polling.TIMEOUT).ignoreExceptions().until(() -> getBuildId(plugin), upgradedBuildId::equals);
            plugin.awaitReady();
            assertThatThrownBy(() -> plugin.client()
                            .call(
                                    PluginMethods.RENEW_SNAPSHOT,
                                    SnapshotAttemptRequest.newBuilder()
                                            .setAttemptId(oldSnapshot.attemptId())
                                            .build()))
                    .hasMessageContaining("does not exist");

            node.kill();
            node.start();

            assertThat(plugin.awaitReady().getNodeFingerprint()).isEqualTo(fingerprint);
            long epoch = node.getEpoch();
            assertThat(plugin.client()
                            .call(
                                    PluginMethods.CAPTURE_SCHEMA,
                                    CaptureSchemaRequest.newBuilder()
                                            .setRunBarrier(true)
                                            .build())
                            .getBarrierEpoch())
                    .isGreaterThanOrEqualTo(epoch);
        }
    }

    @Test
    void replacedPluginsAreUnloaded() throws IOException {
        try (TestCluster cluster =
                FIXTURE.startCluster(settings -> settings.nodeCount(1).disableServices())) {
            CassandraNode node = cluster.getNode(1);
            PluginProbe plugin = new PluginProbe(node);
            Orders.createTable(cluster);
            for (int index = 0; index < 15; index++) {
                Files.delete(node.getPluginSocket());
                try (PluginAttacher attacher = startAttacher(node, INSTALLED_JARS)) {
                    plugin.awaitReady();
                }
                Path links = node.getStorageDirectory().resolve("commitlog/schemafence-links");
                // Each plugin resumes the log of the previous one.
                assertThat(Files.exists(links)).isEqualTo(index > 0);
                plugin.client()
                        .call(
                                PluginMethods.READ_LOG,
                                ReadLogRequest.newBuilder()
                                        .setMinimumFreeBytes(0)
                                        .build());
                assertThat(links).isNotEmptyDirectory();
                cluster.executeDdl("ALTER TABLE shop.orders WITH comment = '" + index + "'");
                Orders.writeRows(cluster, index, index + 1);
                plugin.client()
                        .call(
                                PluginMethods.CAPTURE_SCHEMA,
                                CaptureSchemaRequest.newBuilder()
                                        .setRunBarrier(true)
                                        .build());
                plugin.openSnapshot("*.*").describeEntries();
            }

            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(
                            () -> assertThat(countPluginClassLoaders(node)).isEqualTo(1));
        }
    }

    @Test
    void signalsOnlyOnceANodeThatDoesNotOpenItsAttachSocket() throws IOException {
        // Neither the command line nor, with Cassandra's stock PerfDisableSharedMem, hsperfdata shows the option.
        Path options = Files.writeString(FIXTURE.createDirectory().resolve("options"), "-XX:+DisableAttachMechanism");
        try (TestCluster cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                        .disableServices()
                        .configureNodes(node -> node.pluginEnabled(false)
                                .addJvmFlags("-XX:+PerfDisableSharedMem", "-XX:VMOptionsFile=" + options)));
                PluginAttacher attacher = startAttacher(cluster.getNode(1), INSTALLED_JARS)) {
            await().atMost(Polling.TIMEOUT).until(attacher::getProblem, Optional::isPresent);

            await().during(Duration.ofSeconds(8))
                    .atMost(Duration.ofMinutes(1))
                    .untilAsserted(
                            () -> assertThat(cluster.getNode(1).readLog().split("Full thread dump", -1).length - 1)
                                    .isEqualTo(1));
            assertThat(attacher.getProblem().orElseThrow()).contains("-javaagent");
        }
    }

    @Test
    void namesRemedyWhenAddressSelectsNoNode() throws IOException {
        String address = FIXTURE.reserveSubnet() + ".1";
        int port;
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getByName(address))) {
            port = listener.getLocalPort();
            assertThat(awaitProblem(address, port)).contains("is not Cassandra");
            assertThat(awaitProblem("0.0.0.0", port)).contains("agent.listen_address");
        }
        assertThat(awaitProblem(address, port)).contains("start Cassandra");
    }

    /** The histogram follows a full garbage collection. */
    private static int countPluginClassLoaders(CassandraNode node) {
        Object histogram = node.getJmx()
                .invoke("com.sun.management:type=DiagnosticCommand", "gcClassHistogram", (Object) new String[0])
                .orElseThrow();
        return Pattern.compile("(\\d+) +\\d+ +io.schemafence.plugin.loader.PluginClassLoader")
                .matcher(histogram.toString())
                .results()
                .mapToInt(match -> Integer.parseInt(match.group(1)))
                .sum();
    }

    private static String awaitProblem(String address, int port) {
        Path socket = FIXTURE.createDirectory().resolve("plugin.sock");
        try (PluginAttacher attacher =
                PluginAttacher.start(new AttachSettings(address, port, socket, INSTALLED_JARS, true))) {
            return await().atMost(Polling.TIMEOUT)
                    .until(attacher::getProblem, Optional::isPresent)
                    .orElseThrow();
        }
    }

    private static PluginAttacher startAttacher(CassandraNode node, Path jars) {
        return PluginAttacher.start(new AttachSettings(
                node.getAddress(), node.getSettings().ports().storage(), node.getPluginSocket(), jars, true));
    }

    private static String getBuildId(PluginProbe plugin) {
        return plugin.client()
                .call(PluginMethods.GET_INFO, Empty.getDefaultInstance())
                .getBuildId();
    }

    private static Path createUpgrade() throws IOException {
        Path directory = FIXTURE.createDirectory();
        try (Stream<Path> jars = Files.list(INSTALLED_JARS)) {
            for (Path jar : jars.toList()) {
                Files.copy(jar, directory.resolve(jar.getFileName()));
            }
        }
        new JarOutputStream(Files.newOutputStream(directory.resolve("added.jar"))).close();
        return directory;
    }
}
