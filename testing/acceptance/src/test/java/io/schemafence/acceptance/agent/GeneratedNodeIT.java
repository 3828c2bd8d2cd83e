package io.schemafence.acceptance.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.agent.Agent;
import io.schemafence.protocol.agent.AwaitProgressRequest;
import io.schemafence.protocol.agent.EndBackupRequest;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.agent.NodeBackupGrpc;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.agent.UploadProgress;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.BackupProtocol;
import io.schemafence.protocol.plugin.NodeStateRequest;
import io.schemafence.protocol.tls.MutualTls;
import io.schemafence.protocol.tls.TlsFiles;
import io.schemafence.repository.Repository;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.pack.Extents;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import io.schemafence.testkit.bench.ProcessUsage;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.density.GeneratedSstables;
import io.schemafence.testkit.process.JvmProfile;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Drives a real agent process over gRPC, as a manager does, with generated files in place of Cassandra. The system
 * properties {@code density.sstables} and {@code density.largeFileBytes} scale it up; see journal/node-manifests.md.
 */
class GeneratedNodeIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final long SSTABLE_COUNT = Long.getLong("density.sstables", 5000);
    private static final long LARGE_FILE_BYTES = Long.getLong("density.largeFileBytes", 200_000_000);
    private static final long LARGE_SSTABLE = 10_000_000;
    private static final long STALLED_SSTABLE = 20_000_000;

    private static GeneratedNode node;
    private static ServiceProcess agent;
    private static ObjectStore store;
    private static Path tlsDirectory;
    private static NodeBackupGrpc.NodeBackupBlockingStub stub;

    @BeforeAll
    static void startAgent() throws IOException {
        TestCluster cluster =
                FIXTURE.createCluster(settings -> settings.nodeCount(1).profile(JvmProfile.STANDARD));
        node = FIXTURE.registerResource(
                new GeneratedNode(FIXTURE.createDirectory(), cluster.getNode(1).getPluginSocket()));
        Repository repository = FIXTURE.registerResource(
                Repository.openForWriting(RepositorySettings.forDirectory(cluster.getRepositoryDirectory())));
        repository.checkWritable();
        store = repository.getStore();
        agent = cluster.getAgent(1);
        // The launcher's limits without the room for continuous backup. A leak or an unbounded structure ends the
        // process.
        agent.addJvmFlags(
                "-Xmx180m",
                "-Xms128m",
                "-Xmn20m",
                "-XX:+UseSerialGC",
                "-XX:MaxDirectMemorySize=64m",
                "-Djdk.nio.maxCachedBufferSize=262144",
                "-XX:MetaspaceSize=128m",
                "-XX:CICompilerCount=2",
                "-XX:+ExitOnOutOfMemoryError");
        agent.start();
        tlsDirectory = cluster.getDirectory().resolve("tls");
        stub = createStub(loadCredentials("manager")).withWaitForReady();
    }

    @BeforeEach
    void removeSstables() {
        node.removeSstables(number -> true);
    }

    @Test
    void costOfManyFilesFollowsWhatChanged() {
        node.addSmallSstables(0, SSTABLE_COUNT);
        BlobReference first = runBackup("first", createRequest());
        BlobReference unchanged = runBackup("unchanged", createRequest().addBaseManifests(first));
        node.removeSstables(number -> number % 33 == 0);
        node.addSmallSstables(SSTABLE_COUNT, SSTABLE_COUNT + (SSTABLE_COUNT + 32) / 33);
        BlobReference changed = runBackup("3% changed", createRequest().addBaseManifests(unchanged));
        agent.kill();
        agent.start();
        BlobReference restarted =
                runBackup("unchanged, restarted", createRequest().addBaseManifests(changed));

        long totalBytes = NodeManifests.read(store, first).getTotalBytes();
        assertThat(measureUploadedBytes(first)).isLessThan(totalBytes * 11 / 10);
        assertThat(measureUploadedBytes(changed)).isLessThan(totalBytes / 33 * 11 / 10 + 100_000);
        assertThat(List.of(unchanged, restarted))
                .allSatisfy(
                        manifest -> assertThat(measureUploadedBytes(manifest)).isLessThan(100_000));
        AtomicLong fileCount = new AtomicLong();
        NodeManifestReader.open(store, restarted)
                .forEachEntry(tableId -> true, entry -> fileCount.addAndGet(entry.getFilesCount()));
        assertThat(fileCount).hasValue(SSTABLE_COUNT * GeneratedSstables.COMPONENTS.size());
    }

    @Test
    void killedAgentResumesWithinALargeFile() throws IOException {
        node.addSstable(LARGE_SSTABLE, LARGE_FILE_BYTES);
        StartAttemptRequest killed =
                createRequest().setMaxBytesPerSecond(LARGE_FILE_BYTES / 30).build();
        String prefix = ObjectKeys.getNodePrefix(GeneratedNode.HOST_ID, BackupId.parse(killed.getBackupId()));
        startAttempt(killed);
        Polling.waitUntil(
                "a tenth is stored",
                () -> store.list(prefix).mapToLong(StoredObject::size).sum() > LARGE_FILE_BYTES / 10);
        agent.kill();
        agent.start();
        assertRefused(() -> awaitProgress(killed, 0), Status.Code.NOT_FOUND);

        BlobReference manifest = runBackup("resumed", createRequest().setBackupId(killed.getBackupId()));

        assertThat(measureUploadedBytes(manifest))
                .isBetween(LARGE_FILE_BYTES, LARGE_FILE_BYTES + Extents.MAX_LENGTH / 2);
        StoredFile stored = NodeManifestReader.open(store, manifest)
                .listEntries(tableId -> true)
                .get(0)
                .getFiles(GeneratedSstables.COMPONENTS.indexOf("Data.db"));
        try (InputStream source = Files.newInputStream(node.getPath(LARGE_SSTABLE, "Data.db"))) {
            byte[] expected = new byte[Extents.MAX_LENGTH];
            for (Extent extent : stored.getExtentsList()) {
                ByteBuffer actual = ByteBuffer.wrap(new PackReader(store).readExtent(extent));
                assertThat(actual.mismatch(
                                ByteBuffer.wrap(expected, 0, source.readNBytes(expected, 0, actual.limit()))))
                        .isEqualTo(-1);
            }
            assertThat(source).isEmpty();
        }
    }

    @Test
    void releasesStoredEntriesDuringAStalledUploadAndFollowsAChangedCap() {
        node.addSmallSstables(0, 10);
        BlobReference base = runBackup("base", createRequest());
        StartAttemptRequest stalled = startStalledAttempt(createRequest().addBaseManifests(base));

        Polling.waitUntil(
                "only the new SSTable is pinned", () -> node.getPins(stalled).equals(Set.of(STALLED_SSTABLE)));

        assertThat(awaitProgress(stalled, 0).getState()).isEqualTo(UploadProgress.State.UPLOADED);
        assertThat(node.getPins(stalled)).isEmpty();
    }

    @Test
    void refusesLateCalls() {
        StartAttemptRequest first = startStalledAttempt(createRequest().setGeneration(2));
        assertThat(stub.startAttempt(first).getNodeReady()).isTrue();
        assertRefused(
                () -> startAttempt(createRequest()
                        .setBackupId(first.getBackupId())
                        .setGeneration(1)
                        .build()),
                Status.Code.ABORTED);

        StartAttemptRequest second =
                first.toBuilder().setAttemptId(AttemptId.generate().value()).build();
        startAttempt(second);
        Polling.waitUntil(
                "the superseded attempt holds no pin", () -> node.getPins(first).isEmpty());
        assertRefused(() -> startAttempt(first), Status.Code.ABORTED);
        assertThat(node.getPins(second)).isNotEmpty();

        endBackup(second);
        Polling.waitUntil(
                "the ended backup holds no pin", () -> node.getPins(second).isEmpty());
        assertRefused(() -> startAttempt(second), Status.Code.ABORTED);
    }

    @Test
    void refusesAnotherHostIdAndAMalformedBackupId() {
        assertRefused(
                () -> startAttempt(createRequest()
                        .setHostId(new HostId(new UUID(1, 2)).toBytes())
                        .build()),
                Status.Code.FAILED_PRECONDITION);
        assertRefused(
                () -> startAttempt(createRequest().setBackupId("../catalog").build()), Status.Code.INVALID_ARGUMENT);
    }

    @Test
    void refusesClientsWithoutAManagerCertificateAndOversizedRequests() throws IOException {
        ChannelCredentials anonymous = TlsChannelCredentials.newBuilder()
                .trustManager(tlsDirectory.resolve("ca.pem").toFile())
                .build();
        NodeStateRequest request = NodeStateRequest.getDefaultInstance();
        for (ChannelCredentials credentials :
                List.of(InsecureChannelCredentials.create(), anonymous, loadCredentials("agent"))) {
            assertRefused(() -> createStub(credentials).getNodeState(request), Status.Code.UNAVAILABLE);
        }
        ByteString oversized = ByteString.copyFrom(new byte[Agent.MAX_REQUEST_BYTES]);
        assertRefused(
                () -> stub.getNodeState(
                        request.toBuilder().setKnownTruncationDigest(oversized).build()),
                Status.Code.RESOURCE_EXHAUSTED);

        assertThat(HostId.fromBytes(stub.getNodeState(request).getHostId())).isEqualTo(GeneratedNode.HOST_ID);
    }

    private static ChannelCredentials loadCredentials(String role) {
        TlsFiles files = new TlsFiles(
                tlsDirectory.resolve(role + ".pem"),
                tlsDirectory.resolve(role + "-key.pem"),
                tlsDirectory.resolve("ca.pem"));
        return FIXTURE.registerResource(MutualTls.load(files)).createChannelCredentials();
    }

    private static NodeBackupGrpc.NodeBackupBlockingStub createStub(ChannelCredentials credentials) {
        ManagedChannel channel = Grpc.newChannelBuilderForAddress(agent.getAddress(), agent.getPort(), credentials)
                .overrideAuthority(MutualTls.AGENT_NAME)
                .build();
        FIXTURE.<AutoCloseable>registerResource(channel::shutdownNow);
        return NodeBackupGrpc.newBlockingStub(channel).withDeadlineAfter(Duration.ofHours(1));
    }

    private static StartAttemptRequest.Builder createRequest() {
        return StartAttemptRequest.newBuilder()
                .setProtocolVersion(BackupProtocol.VERSION)
                .setBackupId(BackupId.generate().value())
                .setAttemptId(AttemptId.generate().value())
                .setHostId(GeneratedNode.HOST_ID.toBytes())
                .setTimeoutMillis(Polling.TIMEOUT.toMillis());
    }

    private static StartAttemptRequest startStalledAttempt(StartAttemptRequest.Builder builder) {
        node.addSstable(STALLED_SSTABLE, 4 << 20);
        StartAttemptRequest request = builder.setMaxBytesPerSecond(1).build();
        startAttempt(request);
        return request;
    }

    private static void startAttempt(StartAttemptRequest request) {
        assertThat(stub.startAttempt(request).getNodeReady()).isTrue();
    }

    private static void assertRefused(ThrowingCallable call, Status.Code expected) {
        assertThatThrownBy(call)
                .extracting(error -> Status.fromThrowable(error).getCode())
                .isEqualTo(expected);
    }

    private static void endBackup(StartAttemptRequest request) {
        stub.endBackup(
                EndBackupRequest.newBuilder().setBackupId(request.getBackupId()).build());
    }

    private static UploadProgress awaitProgress(StartAttemptRequest request, long maxBytesPerSecond) {
        return stub.awaitProgress(AwaitProgressRequest.newBuilder()
                .setBackupId(request.getBackupId())
                .setAttemptId(request.getAttemptId())
                .setMaxBytesPerSecond(maxBytesPerSecond)
                .setMaxWaitMillis(Polling.TIMEOUT.toMillis())
                .build());
    }

    private static BlobReference runBackup(String description, StartAttemptRequest.Builder builder) {
        StartAttemptRequest request = builder.build();
        SchemaReference schema =
                new SchemaStore(store).write(BackupId.parse(request.getBackupId()), node.describeSchema(), null);
        Stopwatch stopwatch = Stopwatch.createStarted();
        double initialCpuSeconds = ProcessUsage.getCpuSeconds(agent);
        startAttempt(request);
        BlobReference manifest = stub.finishAttempt(FinishAttemptRequest.newBuilder()
                        .setSchema(schema)
                        .setBackupId(request.getBackupId())
                        .setAttemptId(request.getAttemptId())
                        .build())
                .getManifest();
        assertThat(node.getPins(request)).isEmpty();
        endBackup(request);
        System.out.printf(
                "%s backup: %s, %.2f CPU s, %d bytes stored, peak resident memory %.0f MiB%n",
                description,
                stopwatch.stop(),
                ProcessUsage.getCpuSeconds(agent) - initialCpuSeconds,
                measureUploadedBytes(manifest),
                ProcessUsage.getPeakResidentMebibytes(agent));
        return manifest;
    }

    /** Returns the size of everything that the node stored for the backup of {@code manifest}. */
    private static long measureUploadedBytes(BlobReference manifest) {
        return store.list(manifest.getKey().substring(0, manifest.getKey().lastIndexOf('/') + 1))
                .mapToLong(StoredObject::size)
                .sum();
    }
}
