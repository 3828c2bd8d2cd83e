package io.schemafence.acceptance.continuous;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.cql.Row;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.MoreCollectors;
import com.google.common.collect.ObjectArrays;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.cli.config.Configuration;
import io.schemafence.manager.continuous.LogRequests;
import io.schemafence.protocol.agent.NodeBackupGrpc;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.log.FallbackCause;
import io.schemafence.protocol.log.LogStatus;
import io.schemafence.protocol.tls.MutualTls;
import io.schemafence.protocol.tls.TlsFiles;
import io.schemafence.repository.Repository;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.backup.SourceResolver;
import io.schemafence.repository.manifest.DataEntries;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.manifest.SegmentReader;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.s3.S3Settings;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.s3.S3Server;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Waits for bases, takes backups, and checks from the repository whether they used the log. A table is {@code keyspace.name}. */
public final class ContinuousBackups {
    private static final Duration BASE_TIMEOUT = Duration.ofMinutes(3);
    private static final AtomicInteger COPY_COUNT = new AtomicInteger();
    static final Set<FallbackCause> RENEWABLE_CAUSES = Set.of(
            FallbackCause.FALLBACK_CAUSE_NO_BASE,
            FallbackCause.FALLBACK_CAUSE_LOG_GAP,
            FallbackCause.FALLBACK_CAUSE_GENERATION_CHANGED);

    private ContinuousBackups() {}

    /** What one node's manifest holds of a table. {@code logEntries} are those of the runs that end after its base, and {@code segmentKeys} hold the others. */
    public record StoredTable(
            NodeManifest manifest,
            List<DataEntry> dataEntries,
            Optional<TableBase> base,
            List<DataEntry> logEntries,
            List<String> segmentKeys) {
        /** Returns the packs that hold the table's files and log. */
        public Set<String> listPackKeys() {
            return Stream.concat(dataEntries.stream(), logEntries.stream())
                    .flatMap(entry -> DataEntries.listExtents(entry).stream())
                    .map(extent -> extent.getBlob().getKey())
                    .collect(Collectors.toSet());
        }
    }

    /** Returns the agent's status at this moment. The manager's copy can be seconds old. */
    public static LogStatus readLogStatus(TestCluster cluster, ServiceProcess agent) {
        return configureLog(
                cluster,
                agent,
                ConfigureLogRequest.newBuilder().setCatalogPosition(-1).build());
    }

    /** Sends the catalog's settings, such as the rate limit, to the running agents. The manager does so only after a command has returned. */
    public static void configureAgents(TestCluster cluster) {
        try (Repository repository = openRepository(cluster)) {
            LogRequests requests = new LogRequests(
                    repository.getCatalog().read(), root -> RootManifests.read(repository.getStore(), root));
            if (requests.isLogEnabled()) {
                streamAgentsOfRunningNodes(cluster)
                        .forEach(agent ->
                                configureLog(cluster, agent, requests.createRequest(getHostId(cluster, agent))));
            }
        }
    }

    private static HostId getHostId(TestCluster cluster, ServiceProcess agent) {
        return HostId.parse(cluster.getNodes().stream()
                .filter(node -> node.getAddress().equals(agent.getAddress()))
                .collect(MoreCollectors.onlyElement())
                .getHostId());
    }

    @CanIgnoreReturnValue
    private static LogStatus configureLog(TestCluster cluster, ServiceProcess agent, ConfigureLogRequest request) {
        Path directory = cluster.getTlsDirectory();
        try (MutualTls tls = MutualTls.load(new TlsFiles(
                directory.resolve("manager.pem"), directory.resolve("manager-key.pem"), directory.resolve("ca.pem")))) {
            ManagedChannel channel = Grpc.newChannelBuilderForAddress(
                            agent.getAddress(), agent.getPort(), tls.createChannelCredentials())
                    .overrideAuthority(MutualTls.AGENT_NAME)
                    .build();
            try {
                return NodeBackupGrpc.newBlockingStub(channel)
                        .withDeadlineAfter(BASE_TIMEOUT)
                        .configureLog(request)
                        .getStatus();
            } finally {
                channel.shutdownNow();
            }
        }
    }

    /** The pause prevents new points until {@code schedule resume}, and the restart of manager 1 ends a running one. */
    public static void stopPoints(TestCluster cluster) {
        cluster.runJson("schedule", "pause");
        cluster.getManager(1).stop();
        cluster.getManager(1).start();
    }

    /** Returns the ID of a recovery point that began after this call, and that omits no table. */
    public static String awaitNewPoint(TestCluster cluster) {
        Instant start = Instant.now();
        return await("a new recovery point")
                .atMost(BASE_TIMEOUT)
                .until(
                        () -> cluster.runJson("list", "--recovery-window").path("recovery_window"),
                        window -> window.isObject()
                                && Instant.parse(window.path("latest").asText()).isAfter(start)
                                && window.path("omitted_tables").isEmpty())
                .path("latest_id")
                .asText();
    }

    /** Waits until each running node with a running agent has a valid base of every eligible table. */
    public static void awaitBases(TestCluster cluster) {
        streamAgentsOfRunningNodes(cluster)
                .forEach(agent -> await(agent + " has its bases")
                        .atMost(BASE_TIMEOUT)
                        .pollInterval(Duration.ofMillis(250))
                        .until(() -> readLogStatus(cluster, agent), ContinuousBackups::reportsAllBases));
    }

    /** Returns whether the condition of {@link #awaitBases} holds. */
    public static boolean hasAllBases(TestCluster cluster) {
        return streamAgentsOfRunningNodes(cluster).allMatch(agent -> reportsAllBases(readLogStatus(cluster, agent)));
    }

    /** Runs {@code backup arguments}, requires a restorable result, and returns its ID. */
    @CanIgnoreReturnValue
    public static String takeBackup(TestCluster cluster, String... arguments) {
        JsonNode backup = cluster.runJson(ObjectArrays.concat("backup", arguments));
        assertThat(backup.path("status").asText()).as("status of %s", backup).isEqualTo("restorable");
        return backup.path("id").asText();
    }

    /** Requires that each node saved a base of {@code table}, and that some node saved later records of it. */
    public static void assertUsedLog(TestCluster cluster, String backupId, String table) {
        assertThat(readTable(cluster, backupId, table))
                .as("%s in backup %s", table, backupId)
                .allMatch(stored -> stored.base().isPresent(), "has a base")
                .anyMatch(stored -> !stored.logEntries().isEmpty(), "has log records");
    }

    /** Requires that each node saved a snapshot of {@code table}. */
    public static void assertFellBack(TestCluster cluster, String backupId, String table) {
        assertThat(readTable(cluster, backupId, table))
                .extracting(StoredTable::base)
                .as("bases of %s in backup %s", table, backupId)
                .isNotEmpty()
                .allMatch(Optional::isEmpty);
    }

    /** Restores {@code table} under a new name, and requires that the copy has exactly the table's current rows. */
    public static void assertRestoresTable(TestCluster cluster, String backupId, String table) {
        assertThat(restoreRows(cluster, backupId, table)).isNotEmpty().isEqualTo(readRows(cluster, table));
    }

    /** Restores {@code table} under a new name in its keyspace, and returns {@link #readRows} of the copy. */
    public static List<String> restoreRows(TestCluster cluster, String backupId, String table) {
        String copy = table + "_copy" + COPY_COUNT.incrementAndGet();
        cluster.runJson("restore", backupId, "--include", table, "--rename", table + "=" + copy);
        return readRows(cluster, copy);
    }

    /** Returns every row as text, in token order, read at QUORUM. */
    public static List<String> readRows(TestCluster cluster, String table) {
        return cluster.executeCql("SELECT * FROM " + table)
                .map(Row::getFormattedContents)
                .all();
    }

    /** Returns, for each saved node, what the backup holds of the table that now has the name {@code table}. */
    public static List<StoredTable> readTable(TestCluster cluster, String backupId, String table) {
        return readTable(cluster, backupId, readTableId(cluster, table));
    }

    /** Returns the tables that have an entry in the backup's log that ends after {@code position}. */
    static Set<TableId> listLoggedTables(TestCluster cluster, String backupId, long position) {
        Set<TableId> tableIds = new HashSet<>();
        try (Repository repository = openRepository(cluster)) {
            for (SavedNode node : readNodes(repository, backupId)) {
                NodeManifests.read(repository.getStore(), node.getManifest()).getLogRunsList().stream()
                        .filter(run -> run.hasIndex() && run.getStart() >= position)
                        .forEach(run -> tableIds.addAll(NodeManifestReader.forRun(repository.getStore(), run)
                                .getTableSizes()
                                .keySet()));
            }
        }
        return tableIds;
    }

    static TableId readTableId(TestCluster cluster, String table) {
        List<String> names = Splitter.on('.').splitToList(table);
        Row row = cluster.executeCql(
                        "SELECT id FROM system_schema.tables WHERE keyspace_name = ? AND table_name = ?",
                        names.toArray())
                .one();
        if (row == null) {
            row = cluster.executeCql(
                            "SELECT id FROM system_schema.views WHERE keyspace_name = ? AND view_name = ?",
                            names.toArray())
                    .one();
        }
        return new TableId(requireNonNull(row, table + " does not exist").getUuid(0));
    }

    public static List<StoredTable> readTable(TestCluster cluster, String backupId, TableId tableId) {
        try (Repository repository = openRepository(cluster)) {
            return readNodes(repository, backupId).stream()
                    .map(node -> readTable(repository.getStore(), node.getManifest(), tableId))
                    .toList();
        }
    }

    static List<SavedNode> readNodes(Repository repository, String backupId) {
        BlobReference root = new SourceResolver(
                        repository.getStore(), repository.getCatalog().read())
                .resolveNewest(backupId)
                .requireResult()
                .rootManifest();
        return RootManifests.read(repository.getStore(), root).getNodesList();
    }

    /** Opens the cluster's repository for reading, with the cluster's endpoint and encryption key. */
    public static Repository openRepository(TestCluster cluster) {
        RepositorySettings settings =
                Configuration.load(cluster.getCli().configFile().path()).getRepositorySettings();
        URI endpoint = settings.s3().endpoint();
        return Repository.openForReading(new RepositorySettings(
                settings.uri(),
                endpoint == null
                        ? settings.s3()
                        : S3Settings.forEndpoint(endpoint, S3Server.ACCESS_KEY, S3Server.SECRET_KEY),
                settings.encryptionKeyFile()));
    }

    private static StoredTable readTable(ObjectStore store, BlobReference manifest, TableId tableId) {
        NodeManifest nodeManifest = NodeManifests.read(store, manifest);
        List<DataEntry> entries = readEntries(store, nodeManifest.getSegmentsList().stream(), tableId);
        Optional<TableBase> base = entries.stream()
                .filter(DataEntry::hasBase)
                .map(DataEntry::getBase)
                .collect(MoreCollectors.toOptional());
        Stream<SegmentReference> runs = nodeManifest.getLogRunsList().stream()
                .filter(run -> run.hasIndex()
                        && base.isPresent()
                        && run.getEnd() > base.get().getReplayFrom())
                .map(run ->
                        SegmentReference.newBuilder().setIndex(run.getIndex()).build());
        return new StoredTable(
                nodeManifest,
                entries.stream().filter(entry -> !entry.hasBase()).toList(),
                base,
                readEntries(store, runs, tableId),
                nodeManifest.getSegmentsList().stream()
                        .filter(segment ->
                                !readEntries(store, Stream.of(segment), tableId).isEmpty())
                        .map(segment -> segment.getIndex().getKey())
                        .toList());
    }

    private static List<DataEntry> readEntries(ObjectStore store, Stream<SegmentReference> segments, TableId tableId) {
        List<DataEntry> entries = new ArrayList<>();
        segments.forEach(segment -> {
            SegmentReader reader = SegmentReader.open(store, segment.getIndex());
            reader.forEachEntry(
                    SegmentReader.getLiveEntries(segment, reader.getEntryCount()),
                    (entry, index) -> entries.add(entry));
        });
        entries.removeIf(entry -> !entry.getTableId().equals(tableId.toBytes()));
        return entries;
    }

    private static Stream<ServiceProcess> streamAgentsOfRunningNodes(TestCluster cluster) {
        return cluster.getAgents().stream()
                .filter(agent ->
                        agent.isRunning() && cluster.getRunningAddresses().contains(agent.getAddress()));
    }

    private static boolean reportsAllBases(LogStatus status) {
        return status.getBaseCount() + status.getFallbacksCount() > 0
                && status.getExtendedTableCount() == 0
                && status.getFallbacksList().stream()
                        .noneMatch(summary -> RENEWABLE_CAUSES.contains(summary.getCause()));
    }
}
