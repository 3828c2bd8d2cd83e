package io.schemafence.testkit.cluster;

import com.datastax.oss.driver.api.core.CqlSession;
import io.schemafence.testkit.process.ClassArchive;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Directories;
import io.schemafence.testkit.process.Installation;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import io.schemafence.testkit.s3.S3ProxyServer;
import io.schemafence.testkit.s3.S3Server;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Creates each {@link ClassArchive} from the classes that a backup and a restore of one node load. */
public final class ArchiveTraining {
    private ArchiveTraining() {}

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory("schemafence-training");
        System.setProperty(ClassArchive.LIST_DIRECTORY_PROPERTY, directory.toString());
        runOperations(directory);
        Stream.of(ClassArchive.values())
                .parallel()
                .forEach(archive -> Unchecked.run(() -> createArchive(archive, directory)));
        Directories.deleteRecursively(directory);
    }

    private static void runOperations(Path directory) {
        try (SubnetReservation subnet = SubnetReservation.reserveSubnet();
                S3Server store = new S3ProxyServer(directory.resolve("store"), subnet.getSubnet() + ".200")) {
            store.start();
            ClusterSettings.Builder settings = ClusterSettings.builder()
                    .subnet(subnet.getSubnet())
                    .nodeCount(1)
                    .continuous(true)
                    .configureNodes(NodeSettings.Builder::skipSyncCalls);
            try (LocalCluster cluster = LocalCluster.create(
                    directory.resolve("cluster"),
                    store.configureCluster(settings, "training").build())) {
                cluster.start();
                runCommands(cluster);
            }
        }
    }

    private static void runCommands(LocalCluster cluster) {
        try (CqlSession session = cluster.openSession()) {
            session.execute(
                    "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
            session.execute("CREATE TABLE shop.items (k int PRIMARY KEY, v text)");
            session.execute("INSERT INTO shop.items (k, v) VALUES (1, 'a')");
        }
        cluster.getNode(1).runNodetool("flush").requireSuccess();
        cluster.getCli().runJson("backup");
        Stream.of("restore latest --rename shop=copy", "status", "list", "show latest", "audit")
                .parallel()
                .forEach(command -> cluster.getCli().run((command + " --json").split(" ")));
    }

    private static void createArchive(ClassArchive archive, Path directory) throws IOException {
        Set<String> entries = new LinkedHashSet<>();
        try (DirectoryStream<Path> lists = Files.newDirectoryStream(directory, archive.name() + "-*")) {
            for (Path list : lists) {
                String text = Files.readString(list);
                // A killed JVM can leave half of a line.
                text.substring(0, text.lastIndexOf('\n') + 1).lines().forEach(entries::add);
            }
        }
        Path list = Files.write(directory.resolve(archive.name()), entries);
        Files.createDirectories(archive.getFile().getParent());
        CommandResult.runCommand(
                        List.of(
                                Installation.getJavaExecutable(),
                                "-Xshare:dump",
                                "-XX:SharedClassListFile=" + list,
                                "-XX:SharedArchiveFile=" + archive.getFile(),
                                "-cp",
                                archive.getClasspath()),
                        Map.of(),
                        Polling.TIMEOUT)
                .requireSuccess();
    }
}
