package io.schemafence.agent.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.schemafence.agent.rate.RateGovernor;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.log.LogRecords;
import io.schemafence.protocol.log.LogRecords.LogRecord;
import io.schemafence.protocol.plugin.ClientLatencySample;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.repository.manifest.LogRuns;
import io.schemafence.repository.manifest.SegmentReader;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.MeteredObjectStore;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** A shipper whose tasks and clock the test drives, with a fake plugin and a store that can fail. */
final class LogFixture implements AutoCloseable {
    private static final HostId HOST_ID = new HostId(new UUID(1, 2));

    final ExecutorService executor = Executors.newCachedThreadPool();
    final MemoryObjectStore objects = new MemoryObjectStore();
    final List<String> writtenKeys = Collections.synchronizedList(new ArrayList<>());
    final MeteredObjectStore store = new MeteredObjectStore(new InterceptingStore());
    final FakeLogPlugin plugin;
    final Path stateDirectory;

    /** Runs for each write. If it throws, the key is left with an object of zeros. */
    volatile Consumer<String> writeInterceptor = key -> {};

    /** These two apply from the next {@link #restartAgent}. */
    UnaryOperator<ObjectStore> encryption = UnaryOperator.identity();

    long minFreeBytes;
    LogShipper shipper;
    private final AtomicLong nanos = new AtomicLong();
    private final AtomicInteger runningTaskCount = new AtomicInteger();
    private final Path socket;
    private final ConfigureLogRequest.Builder configuration =
            ConfigureLogRequest.newBuilder().setHostId(HOST_ID.toBytes());
    private int sessionCount;

    /** Starts a log under a first session. */
    LogFixture(Path directory) throws IOException, InterruptedException {
        socket = directory.resolve("s");
        stateDirectory = directory.resolve("log");
        plugin = new FakeLogPlugin(socket);
        shipper = createShipper();
        openSession();
        readLog();
    }

    /** Uploads of the earlier shipper may continue, as the last requests of a killed process do. */
    void restartAgent() {
        shipper = createShipper();
        shipper.configureLog(configuration.build());
    }

    void restartAgentWithoutManager() {
        shipper = createShipper();
    }

    String getSessionId() {
        return configuration.getSessionId();
    }

    void openSession() {
        String id = "session-20270101T000000Z-%06x".formatted(++sessionCount);
        shipper.configureLog(
                configuration.setSessionId(id).addOpenSessionIds(id).build());
    }

    /** Opens a session and closes all others, in one request. */
    void replaceSessions() {
        configuration.clearOpenSessionIds();
        openSession();
    }

    void advanceTime(Duration duration) {
        nanos.addAndGet(duration.toNanos());
    }

    /** Reads until the shipper would wait. */
    void readLog() throws InterruptedException {
        Duration delay;
        do {
            delay = shipper.shipLog();
        } while (delay.isZero());
    }

    void awaitUploads() throws Exception {
        waitUntil(() -> runningTaskCount.get() == 0);
    }

    List<StoredLog.StoredRun> listRuns() {
        try (StoredLog.RunLease lease = shipper.leaseRuns().orElseThrow()) {
            return lease.listRuns();
        }
    }

    /** Returns the runs up to the log's end. */
    List<StoredLog.StoredRun> takeCut() throws IOException, InterruptedException {
        try (StoredLog.RunLease lease = shipper.leaseRuns().orElseThrow()) {
            return lease.awaitRuns(plugin.cutLog());
        }
    }

    /** Takes a cut, and asserts that its runs hold exactly the plugin's records after the lease's start. */
    void assertCutIsComplete() throws IOException, InterruptedException {
        try (StoredLog.RunLease lease = shipper.leaseRuns().orElseThrow()) {
            assertCutIsComplete(lease);
        }
    }

    void assertCutIsComplete(StoredLog.RunLease lease) throws IOException, InterruptedException {
        LogCut cut = plugin.cutLog();
        long end = lease.getStart().value();
        for (StoredLog.StoredRun stored : lease.awaitRuns(cut)) {
            assertThat(stored.run().getStart()).isEqualTo(end);
            assertThat(stored.run().getMessagingVersion()).isEqualTo(FakeLogPlugin.MESSAGING_VERSION);
            assertThat(readRecords(stored))
                    .isEqualTo(plugin.listRecords(end, stored.run().getEnd()));
            end = stored.run().getEnd();
        }
        assertThat(end).isEqualTo(cut.getPosition());
    }

    List<LogMark> readMarks(List<StoredLog.StoredRun> runs) {
        return runs.stream()
                .filter(stored -> stored.run().hasIndex())
                .flatMap(stored ->
                        SegmentReader.open(objects, stored.run().getIndex()).getIndex().getMarksList().stream())
                .toList();
    }

    /** The test's timeout ends the wait. */
    static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(2);
        }
    }

    static void failWrite(String key) {
        throw new StoreException(StoreErrorKind.TRANSIENT, "injected outage");
    }

    static ByteString createUpdate(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }

    @Override
    public void close() throws IOException {
        executor.shutdownNow();
        plugin.close();
    }

    /** Reads from only the objects that the run lists, which are those that cleanup keeps. */
    private List<FakeLogPlugin.TableRecord> readRecords(StoredLog.StoredRun stored) throws IOException {
        MemoryObjectStore listed = new MemoryObjectStore();
        RunObjects.decodeLengths(stored.objects()).forEach((key, length) -> {
            assertThat(objects.findSize(key)).hasValue(length);
            listed.put(key, objects.get(key));
        });
        List<DataEntry> entries = new ArrayList<>();
        if (stored.run().hasIndex()) {
            SegmentReader segment = SegmentReader.open(listed, stored.run().getIndex());
            BitSet allEntries = new BitSet();
            allEntries.set(0, segment.getEntryCount());
            segment.forEachEntry(allEntries, (entry, index) -> entries.add(entry));
        }
        List<FakeLogPlugin.TableRecord> records = new ArrayList<>();
        for (DataEntry entry : entries) {
            assertThat(entry.getKind()).isEqualTo(DataEntry.Kind.MUTATION_LOG);
            assertThat(LogRuns.mayHaveRecords(stored.run(), TableId.fromBytes(entry.getTableId())))
                    .isTrue();
            byte[] file = new PackReader(listed).readFile(Iterables.getOnlyElement(entry.getFilesList()));
            LogRecords.Reader reader = new LogRecords.Reader(CodedInputStream.newInstance(file));
            for (Optional<LogRecord> record = reader.readRecord(); record.isPresent(); record = reader.readRecord()) {
                records.add(new FakeLogPlugin.TableRecord(TableId.fromBytes(entry.getTableId()), record.get()));
            }
        }
        records.sort(Comparator.comparing(record -> record.record().position()));
        return records;
    }

    private void executeTask(Runnable task) {
        runningTaskCount.incrementAndGet();
        executor.execute(() -> {
            try {
                task.run();
            } finally {
                runningTaskCount.decrementAndGet();
            }
        });
    }

    private LogShipper createShipper() {
        return new LogShipper(
                store,
                new PluginClient(socket),
                new RateGovernor(ClientLatencySample::getDefaultInstance, nanos::get),
                stateDirectory,
                encryption,
                OptionalLong.of(minFreeBytes),
                this::executeTask,
                new Ticker() {
                    @Override
                    public long read() {
                        return nanos.get();
                    }
                });
    }

    /** Repeats a failed write once. */
    private final class InterceptingStore extends ForwardingObjectStore {
        InterceptingStore() {
            super(objects);
        }

        @Override
        public void put(String key, ObjectContent content) {
            Consumer<String> interceptor = writeInterceptor;
            writtenKeys.add(key);
            try {
                interceptor.accept(key);
            } catch (StoreException e) {
                objects.put(key, new byte[(int) content.getLength()]);
                throw e;
            }
            super.put(key, content);
        }

        @Override
        public String retryWrite(Supplier<String> attempt) {
            try {
                return attempt.get();
            } catch (StoreException e) {
                return attempt.get();
            }
        }
    }
}
