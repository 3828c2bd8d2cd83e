package io.schemafence.acceptance.operations;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.repository.Orders;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.process.Installation;
import io.schemafence.testkit.process.ManagedProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Hosts that differ from the test kit's in their addresses, mount namespaces, JVM options or JDKs. */
class HostEnvironmentIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String THREAD_DUMP = "Full thread dump";

    @Test
    void backsUpAndRestoresNodeWhoseListenAddressIsNotItsBroadcastAddress() {
        String subnet = FIXTURE.reserveSubnet();
        String broadcastAddress = subnet + ".101";
        try (TestCluster cluster = FIXTURE.createCluster(settings -> settings.subnet(subnet)
                .nodeCount(1)
                .configureNodes(node -> node.pluginEnabled(false)
                        .seedAddress(broadcastAddress)
                        .putYaml("discovery_timeout", "1s")
                        .putYaml("broadcast_address", broadcastAddress)
                        .putYaml("listen_on_broadcast_address", true)))) {
            startProcesses(cluster);

            checkBackupAndRestore(cluster);

            // A manager in another network reaches only the broadcast address.
            cluster.getManager(1).stop();
            cluster.getManager(1).putConfig("manager.seed_agents", List.of(broadcastAddress));
            cluster.getManager(1).start();
            awaitHealthyStatus(cluster);
            Orders.takeBackup(cluster);
        }
    }

    @Test
    @Tag("external")
    void servicesWorkWithANoexecTemporaryDirectory() {
        try (TestCluster cluster = FIXTURE.createCluster(settings -> settings.nodeCount(1))) {
            List<String> prefix = List.of(
                    "unshare",
                    "--mount",
                    "sh",
                    "-ec",
                    "mount -t tmpfs -o noexec tmpfs \"$0\"; java=$1; shift; exec \"$java\" -Djava.io.tmpdir=\"$0\" \"$@\"",
                    FIXTURE.createDirectory().toString());
            Stream.of(cluster.getAgent(1), cluster.getManager(1))
                    .forEach(service -> service.setCommandMapper(command ->
                            Stream.concat(prefix.stream(), command.stream()).toList()));
            cluster.start();

            checkBackupAndRestore(cluster);
        }
    }

    @Test
    void namesRemedyAndSendsNoSignalWhenAttachMechanismIsDisabled() {
        try (TestCluster cluster = createCluster("-XX:+DisableAttachMechanism")) {
            startProcesses(cluster);

            awaitStatusText(cluster, "schemafence javaagent");

            CassandraNode node = cluster.getNode(1);
            assertThat(node.readLog()).doesNotContain(THREAD_DUMP);

            // Without the attach mechanism, only the script's line can load the plugin.
            node.stop();
            node.start();
            awaitHealthyStatus(cluster);
            cluster.getAgent(1).runCli("javaagent", "--remove");
            awaitStatusText(cluster, "javaagent_missing");
        }
    }

    @Test
    @Tag("external")
    void attachesToNodeWithPrivateTmpOnceItMayCreateTheSocket() throws IOException {
        try (TestCluster cluster = createCluster()) {
            CassandraNode node = cluster.getNode(1);
            Path stateDirectory = Files.createDirectories(cluster.getAgent(1).getStateDirectory());
            runInMountNamespace(node, "mount --bind -o ro '%1$s' '%1$s'".formatted(stateDirectory));
            startProcesses(cluster);
            awaitStatusText(cluster, "ReadWritePaths=" + stateDirectory);

            cluster.getAgent(1).runCli("javaagent", "--remove");

            node.kill();
            // The files that the node needs are mounted again from the original /tmp, which is the working directory.
            String bindMounts = Stream.of(
                            cluster.getDirectory(), Installation.getCurrent().homeDirectory())
                    .filter(directory -> directory.startsWith("/tmp"))
                    .map(directory -> "mkdir -p '%1$s'; mount --no-canonicalize --bind '%2$s' '%1$s'; "
                            .formatted(directory, Path.of("/tmp").relativize(directory)))
                    .collect(Collectors.joining());
            runInMountNamespace(
                    node, "cd /tmp; mount -t tmpfs tmpfs /tmp; " + bindMounts + "cd '" + node.getDirectory() + "'");
            node.start();
            cluster.getAgent(1).runCli("javaagent");

            checkBackupAndRestore(cluster);
            assertThat(node.readLog()).doesNotContain(THREAD_DUMP);
        }
    }

    @Test
    @Tag("external")
    void refusesNodeOnJdk11AndLeavesItRunning() {
        String javaAgent = "-javaagent:" + Installation.getCurrent().getPluginJar() + "="
                + FIXTURE.createDirectory().resolve("plugin.sock");
        try (TestCluster cluster = createCluster(javaAgent)) {
            CassandraNode node = cluster.getNode(1);
            node.setCommandMapper(command -> Stream.concat(
                            Stream.of(getJavaHome(11) + "/bin/java"),
                            command.stream().skip(1))
                    .toList());
            startProcesses(cluster);

            awaitStatusText(cluster, "runs on Java 11");

            assertThat(node.readLog()).containsOnlyOnce("needs Java 17").doesNotContain(THREAD_DUMP);
            assertThat(cluster.executeCql("SELECT key FROM system.local").all()).hasSize(1);
        }
    }

    @Test
    @Tag("external")
    void launcherRefusesJdk11AndRunsServicesOnJdk25() throws IOException {
        Distribution onJdk25 = Distribution.unpack(FIXTURE.createDirectory(), Map.of("JAVA_HOME", getJavaHome(25)));
        Distribution onJdk11 = new Distribution(onJdk25.directory(), Map.of("JAVA_HOME", getJavaHome(11)));
        try (TestCluster cluster = createCluster()) {
            Path configFile = cluster.getCli().configFile().path();
            onJdk25.runCli(configFile, "--version").requireSuccess();
            for (ServiceProcess service : List.of(cluster.getAgent(1), cluster.getManager(1))) {
                service.setCommandMapper(command -> Stream.concat(
                                Stream.of(
                                        "env",
                                        "JAVA_HOME=" + getJavaHome(25),
                                        onJdk25.directory() + "/bin/schemafence"),
                                command.stream().dropWhile(argument -> !argument.equals("--config")))
                        .toList());
            }
            startProcesses(cluster);
            onJdk25.runCli(cluster.getAgent(1).getDirectory().resolve("schemafence.yaml"), "javaagent")
                    .requireSuccess();

            checkBackupAndRestore(cluster);

            assertThat(onJdk25.runCli(configFile, "verify", "latest", "--read-data")
                            .requireSuccess()
                            .stderr())
                    .doesNotContain("WARNING");
            assertThat(onJdk11.runCli(configFile, "status", "--json")
                            .parseJson()
                            .path("reason")
                            .asText())
                    .contains("needs Java 17");
        }
    }

    private static TestCluster createCluster(String... nodeJvmFlags) {
        return FIXTURE.createCluster(settings -> settings.nodeCount(1)
                .configureNodes(node -> node.pluginEnabled(false).addJvmFlags(nodeJvmFlags)));
    }

    private static void startProcesses(TestCluster cluster) {
        List<ManagedProcess> processes = List.of(cluster.getNode(1), cluster.getAgent(1), cluster.getManager(1));
        processes.forEach(ManagedProcess::launch);
        processes.forEach(ManagedProcess::awaitReady);
        cluster.getAgent(1).runCli("javaagent");
    }

    /** Runs {@code script} in a new mount namespace before the node starts. */
    private static void runInMountNamespace(CassandraNode node, String script) {
        node.setCommandMapper(command -> Stream.concat(
                        Stream.of("unshare", "--mount", "sh", "-ec", script + "; exec \"$@\"", "sh"), command.stream())
                .toList());
    }

    private static void checkBackupAndRestore(TestCluster cluster) {
        awaitHealthyStatus(cluster);
        Orders.createTable(cluster);
        Orders.writeRows(cluster, 0, 20);
        cluster.runJson(
                "restore", Orders.takeBackup(cluster), "--include", "shop.orders", "--rename", "shop.orders=shop.copy");
        Orders.checkRows(cluster, "shop.copy", 20);
    }

    private static void awaitHealthyStatus(TestCluster cluster) {
        awaitStatusText(cluster, "Nothing needs attention");
    }

    private static void awaitStatusText(TestCluster cluster, String expectedText) {
        await().atMost(Duration.ofSeconds(90))
                .untilAsserted(
                        () -> assertThat(cluster.runCli("status").stdout()).contains(expectedText));
    }

    private static String getJavaHome(int version) {
        String variable = "JAVA_" + version + "_HOME";
        return requireNonNull(System.getenv(variable), "environment variable " + variable + " is not set");
    }
}
