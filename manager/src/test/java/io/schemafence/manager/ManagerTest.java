package io.schemafence.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.schemafence.manager.backup.BackupRequest;
import io.schemafence.manager.backup.BackupService;
import io.schemafence.manager.backup.BackupSettings;
import io.schemafence.manager.certificate.CertificateAuthority;
import io.schemafence.manager.cluster.AgentConnectionSettings;
import io.schemafence.manager.operation.OperationRunner;
import io.schemafence.manager.settings.ManagerSettings;
import io.schemafence.manager.status.SystemStatus;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.protocol.tls.MutualTls;
import io.schemafence.repository.Repository;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.backup.BackupView;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.catalog.OwnershipEvents;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A real manager against agent services over mutual TLS. With {@code -Dschemafence.agents=1000}, it is the benchmark of
 * journal/manager-scaling.md.
 */
class ManagerTest {
    private static final int AGENT_COUNT = Integer.getInteger("schemafence.agents", 12);
    private static final int TABLE_COUNT = Integer.getInteger("schemafence.tables", 60);
    private static final int BACKUP_COUNT = Integer.getInteger("schemafence.backups", 2);
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final String ADDRESS = System.getenv().getOrDefault("SCHEMAFENCE_TEST_NETWORK", "127.99") + ".0.1";

    private final List<Server> servers = new ArrayList<>();
    private final ExecutorService agentExecutor = Executors.newFixedThreadPool(8);
    private MutualTls agentTls;
    private Manager manager;

    @TempDir
    private Path directory;

    @AfterEach
    void stopProcesses() {
        manager.close();
        servers.forEach(Server::shutdownNow);
        agentExecutor.shutdownNow();
        agentTls.close();
    }

    @Test
    void backsUpAgentsThatShareAnAddress() throws IOException, InterruptedException {
        startManager(Repository.openStore(getRepositorySettings()));
        for (int index = 0; index < BACKUP_COUNT; index++) {
            long startNanos = System.nanoTime();
            BackupView backup = runBackup(TableSelection.ALL);
            System.out.println("Backup of " + AGENT_COUNT + " agents: "
                    + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) + " ms");
            assertThat(backup.status()).as(backup.reason()).isEqualTo(BackupStatus.RESTORABLE);
            assertThat(backup.coverage()).isEqualTo(Coverage.ALL);
            assertThat(backup.nodes()).hasSize(AGENT_COUNT);
        }
        assertThat(runBackup(new TableSelection(List.of("absent.*"), List.of())).reasonCode())
                .isEqualTo("no_matching_tables");
    }

    @Test
    void failsWhenAgentsWriteToAnotherRepository() throws IOException, InterruptedException {
        startManager(new MemoryObjectStore());
        BackupView backup = runBackup(TableSelection.ALL);
        assertThat(backup.status()).isEqualTo(BackupStatus.FAILED);
        assertThat(backup.reason()).contains("same repository");
    }

    @Test
    void statusNamesTheNodeThatEveryBackupLacks() throws IOException, InterruptedException {
        ObjectStore store = Repository.openStore(getRepositorySettings());
        startManager(index -> index == 1 ? new MemoryObjectStore() : store, false);

        BackupView backup = runBackup(TableSelection.ALL);

        assertThat(backup.status()).as(backup.reason()).isEqualTo(BackupStatus.RESTORABLE);
        assertThat(manager.getStatusService().getStatus(id -> false).problems())
                .filteredOn(problem -> problem.code().equals("node_not_saved"))
                .singleElement()
                .satisfies(problem -> assertThat(problem.message()).contains(backup.id(), "same repository"));
    }

    @Test
    void statusReportsAgentsWithoutTheRestoreProtocolVersion() throws IOException, InterruptedException {
        startManager(Repository.openStore(getRepositorySettings()));

        assertThat(manager.getStatusService().getStatus(id -> false).problems())
                .map(SystemStatus.Problem::code)
                .contains("version_mismatch");
    }

    @Test
    void writesNothingToTheRepositoryOfAnotherCluster() throws IOException, InterruptedException {
        try (Repository repository = Repository.openForWriting(getRepositorySettings())) {
            repository
                    .getCatalog()
                    .append(
                            "test",
                            new OwnershipEvents.RepositoryAdopted(
                                    ClusterIdentity.ofFingerprints("other", List.of("node"))));
            List<StoredObject> expectedObjects = repository.getStore().list("").toList();
            startManager(repository.getStore());

            assertThatThrownBy(() -> runBackup(TableSelection.ALL)).hasMessageContaining("repository adopt");
            assertThat(manager.getStatusService().getStatus(id -> false).problems())
                    .map(SystemStatus.Problem::code)
                    .contains("foreign_repository");
            await().during(OperationRunner.POLL_INTERVAL.multipliedBy(2))
                    .atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(repository.getStore().list(""))
                            .containsExactlyInAnyOrderElementsOf(expectedObjects));
        }
    }

    private BackupView runBackup(TableSelection selection) throws InterruptedException {
        BackupService backups = manager.getBackupService();
        return backups.awaitBackup(backups.startBackup(new BackupRequest("test", selection)), TIMEOUT);
    }

    private void startManager(ObjectStore agentStore) throws IOException {
        startManager(index -> agentStore, true);
    }

    private void startManager(IntFunction<ObjectStore> storeByAgentIndex, boolean requireAllReplicas)
            throws IOException {
        CertificateAuthority authority = CertificateAuthority.create(directory);
        agentTls = MutualTls.load(authority.issueAgentCertificate(directory, CertificateAuthority.DEFAULT_VALIDITY));
        CaptureSchemaResponse metadata = GeneratedRing.generateMetadata(ADDRESS, AGENT_COUNT, TABLE_COUNT);
        for (ClusterMember member : metadata.getMembersList()) {
            servers.add(
                    NettyServerBuilder.forAddress(new InetSocketAddress(ADDRESS, 0), agentTls.createServerCredentials())
                            .executor(agentExecutor)
                            .addService(new EmptyNodeAgent(metadata, member, storeByAgentIndex.apply(servers.size())))
                            .addService(new EmptyNodeAgent.SchemaService())
                            .build()
                            .start());
        }
        AgentConnectionSettings agents = new AgentConnectionSettings(
                servers.stream().map(server -> ADDRESS + ":" + server.getPort()).toList(),
                servers.get(0).getPort(),
                authority.issueManagerCertificate(directory, List.of(ADDRESS), CertificateAuthority.DEFAULT_VALIDITY));
        manager = Manager.start(new ManagerSettings(
                "test",
                getRepositorySettings(),
                agents,
                new BackupSettings(TIMEOUT, TIMEOUT, TIMEOUT, requireAllReplicas),
                List.of(),
                null,
                null));
    }

    private RepositorySettings getRepositorySettings() {
        return RepositorySettings.forDirectory(directory.resolve("repository"));
    }
}
