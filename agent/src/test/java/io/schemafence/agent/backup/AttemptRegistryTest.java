package io.schemafence.agent.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.protobuf.Empty;
import io.schemafence.agent.base.PlainSnapshotPlan;
import io.schemafence.agent.rate.RateGovernor;
import io.schemafence.agent.source.SnapshotClient;
import io.schemafence.agent.upload.Uploader;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.agent.UploadProgress;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.plugin.BackupProtocol;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.ClientLatencySample;
import io.schemafence.protocol.plugin.MethodTable;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.protocol.plugin.PluginServer;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Supervises an attempt that cannot finish, because its store never answers. */
class AttemptRegistryTest {
    private static final HostId HOST_ID = new HostId(new UUID(1, 1));
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final BackupId backupId = BackupId.generate();
    private final AttemptId attemptId = AttemptId.generate();
    private final AtomicLong nanos = new AtomicLong();
    private final CompletableFuture<String> endedSnapshot = new CompletableFuture<>();
    private final CompletableFuture<InputStream> storeResponse = new CompletableFuture<>();
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final MethodTable methods = new MethodTable();
    private PluginServer server;
    private AttemptRegistry registry;
    private Attempt attempt;

    @BeforeEach
    void startAttempt(@TempDir Path directory) throws IOException {
        methods.register(
                PluginMethods.GET_NODE_STATE,
                request -> NodeState.newBuilder()
                        .setPluginBackupProtocolVersion(BackupProtocol.VERSION)
                        .setHostId(HOST_ID.toBytes())
                        .build());
        methods.register(PluginMethods.CREATE_SNAPSHOT, request -> PinnedSnapshot.getDefaultInstance());
        methods.register(PluginMethods.RENEW_SNAPSHOT, request -> Empty.getDefaultInstance());
        methods.register(PluginMethods.END_SNAPSHOT, request -> {
            endedSnapshot.complete(request.getAttemptId());
            return Empty.getDefaultInstance();
        });
        Path socket = directory.resolve("socket");
        server = PluginServer.start(socket, methods, Thread::new, (message, error) -> {});
        ObjectStore store = new ForwardingObjectStore(new MemoryObjectStore()) {
            @Override
            public InputStream openRange(String key, long offset, long length) {
                return storeResponse.join();
            }
        };
        Uploader uploader = new Uploader(store, directory, executor);
        AttemptContext context = new AttemptContext(
                new SnapshotClient(new PluginClient(socket), OptionalLong.of(0)),
                uploader,
                scope -> new PlainSnapshotPlan(uploader, scope, executor),
                new RateGovernor(ClientLatencySample::getDefaultInstance, nanos::get),
                executor,
                () -> 0);
        registry = new AttemptRegistry(context, new Ticker() {
            @Override
            public long read() {
                return nanos.get();
            }
        });
        attempt = registry.startAttempt(StartAttemptRequest.newBuilder()
                .setBackupId(backupId.value())
                .setAttemptId(attemptId.value())
                .addBaseManifests(BlobReference.newBuilder().setKey("manifest").setLength(1))
                .setHostId(HOST_ID.toBytes())
                .build());
        attempt.awaitSnapshot();
    }

    @AfterEach
    void stopServer() throws IOException {
        storeResponse.cancel(true);
        executor.shutdownNow();
        server.close();
    }

    @Test
    void outlivesTheDeadlineAndReleasesThePinsOnceNoManagerCalls() {
        superviseAfter(Duration.ofMinutes(4));
        assertThat(registry.getAttempt(backupId, attemptId)).isSameAs(attempt);
        superviseAfter(Duration.ofMinutes(4));
        assertThat(attempt.isRunning()).isTrue();

        superviseAfter(Duration.ofMinutes(2));

        assertThat(endedSnapshot).succeedsWithin(TIMEOUT).isEqualTo(attemptId.value());
        assertThatThrownBy(() -> registry.getAttempt(backupId, attemptId)).hasMessageStartingWith("NOT_FOUND");
    }

    @Test
    void failsPermanentlyIfFreeSpaceRunsOutDuringTheUpload() throws InterruptedException {
        methods.register(PluginMethods.RENEW_SNAPSHOT, request -> {
            throw new PluginException(CallStatus.Code.RESOURCE_EXHAUSTED, "too little free space");
        });

        superviseAfter(Duration.ofSeconds(1));

        assertThat(attempt.awaitProgress(TIMEOUT))
                .returns("too little free space", UploadProgress::getError)
                .returns(true, UploadProgress::getPermanent);
    }

    @Test
    void runningPointsDoNotCountAgainstBackups() {
        SessionId sessionId = new SessionId("session-20270108T020000Z-7f3a9c");
        methods.register(
                PluginMethods.CREATE_SNAPSHOT,
                request -> storeResponse
                        .thenApply(response -> PinnedSnapshot.getDefaultInstance())
                        .join());
        StartAttemptRequest.Builder request = StartAttemptRequest.newBuilder().setHostId(HOST_ID.toBytes());
        request.getLogConfigurationBuilder().setSessionId(sessionId.value());
        Random random = new Random(1);

        Stream.concat(
                        Stream.generate(() -> BackupId.generatePoint(sessionId, Instant.EPOCH, random))
                                .limit(3),
                        Stream.of(BackupId.generate()))
                .forEach(id -> assertThat(registry.startAttempt(request.setBackupId(id.value())
                                        .setAttemptId(AttemptId.generate().value())
                                        .build())
                                .getBackupId())
                        .isEqualTo(id));

        assertThat(registry.listAttempts()).hasSize(5).allMatch(Attempt::isRunning);
    }

    private void superviseAfter(Duration duration) {
        nanos.addAndGet(duration.toNanos());
        registry.superviseAttempts();
    }
}
