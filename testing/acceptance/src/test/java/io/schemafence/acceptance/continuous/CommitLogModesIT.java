package io.schemafence.acceptance.continuous;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import com.google.common.collect.Sets;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.protocol.log.LogRecords.LogRecord;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each kind of segment and each kind of sync, under concurrent writers and {@code DROP TABLE}. */
class CommitLogModesIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int WRITER_COUNT = 4;
    private static final int MIN_CUT_COUNT = 30;
    private static final int MIN_DROP_COUNT = 4;
    private static final int MIN_ROW_COUNT = 1_000;

    /** Equal lengths put the stale entry headers of a reused buffer at the offsets of new sync markers. */
    private static final int VALUE_BYTES = 2_000;

    private final AtomicInteger keyCount = new AtomicInteger();
    private final AtomicInteger dropCount = new AtomicInteger();
    private final Set<String> acknowledgedKeys = ConcurrentHashMap.newKeySet();
    private volatile boolean isStopped;

    static List<Named<Map<String, Object>>> listModes() throws Exception {
        return List.of(
                named(
                        "mmap, periodic, CDC",
                        Map.of(
                                "commitlog_sync",
                                "periodic",
                                "commitlog_disk_access_mode",
                                "mmap",
                                "cdc_enabled",
                                true)),
                named("direct, periodic", Map.of("commitlog_sync", "periodic", "commitlog_disk_access_mode", "direct")),
                named(
                        "compressed, batch",
                        Map.of(
                                "commitlog_sync",
                                "batch",
                                "commitlog_compression",
                                List.of(Map.of("class_name", "LZ4Compressor")))),
                named(
                        "encrypted, group",
                        Map.of(
                                "commitlog_sync",
                                "group",
                                // Encryption overrides it, but Cassandra chooses a wrong disk access mode without it.
                                "commitlog_compression",
                                List.of(Map.of("class_name", "LZ4Compressor")),
                                "commitlog_sync_group_window",
                                "5ms",
                                "transparent_data_encryption_options",
                                createEncryptionOptions())));
    }

    @ParameterizedTest
    @MethodSource("listModes")
    void cutHasEveryAcknowledgedWriteAndNoLaterOne(Map<String, Object> mode) throws IOException {
        Map<String, Object> yaml = new HashMap<>(mode);
        yaml.put("commitlog_segment_size", "1MiB");
        try (LogNode node = LogNode.start(FIXTURE, yaml)) {
            UUID tableId = node.createTable("shop.rows");
            node.cluster().executeCql("ALTER TABLE shop.rows WITH cdc = " + mode.containsKey("cdc_enabled"));
            LogProbe log = node.startLog();
            long start = log.getRequest().getAfter();
            CompletableFuture<Void> workload = startWorkload(node);
            try {
                for (int cutCount = 0;
                        !isStopped
                                && (cutCount < MIN_CUT_COUNT
                                        || dropCount.get() < MIN_DROP_COUNT
                                        || acknowledgedKeys.size() < MIN_ROW_COUNT);
                        cutCount++) {
                    checkCut(node, log, tableId);
                }
            } finally {
                isStopped = true;
                workload.join();
            }
            log.readToEnd();

            List<LogRecord> records = log.getRecords().remove(tableId);
            assertThat(records.stream().map(LogProbe::getKey).sorted().toList())
                    .isEqualTo(acknowledgedKeys.stream().sorted().toList());
            assertThat(records).allMatch(record -> LogNode.hasExpectedValue(record, VALUE_BYTES));

            // The first pass read open segments. This one reads files that Cassandra has closed and deleted.
            node.recycleSegments();
            log.getRequest().setAfter(start);
            log.readToEnd();
            assertThat(log.getRecords().get(tableId)).isEqualTo(records);

            // The next plugin reads those files, and continues the open segment.
            log.getRecords().clear();
            node.insertRow("shop.rows", "before", VALUE_BYTES);
            node.replacePlugin(log);
            node.insertRow("shop.rows", "after", VALUE_BYTES);
            log.getRequest().setAfter(start);
            log.readToEnd();
            assertThat(log.listKeys(tableId)).hasSize(records.size() + 2).endsWith("before", "after");
            assertThat(log.getRecords().get(tableId).subList(0, records.size())).isEqualTo(records);

            List<Path> links = log.listLinks();
            assertThat(links).hasSizeGreaterThan(MIN_DROP_COUNT);
            log.confirmStored();
            Polling.waitUntil(
                    "finished segments are released", () -> log.listLinks().size() == 1);
        }
    }

    private void checkCut(LogNode node, LogProbe log, UUID tableId) {
        Set<String> earlierKeys = Set.copyOf(acknowledgedKeys);
        long cut = log.cutLog();
        String laterKey = writeRow(node);
        log.readToEnd();

        Set<String> cutKeys = log.getRecords().get(tableId).stream()
                .filter(record -> record.position().value() <= cut)
                .map(LogProbe::getKey)
                .collect(Collectors.toSet());
        assertThat(Sets.difference(earlierKeys, cutKeys)).isEmpty();
        assertThat(cutKeys).doesNotContain(laterKey);
        assertThat(log.listKeys(tableId)).contains(laterKey);
    }

    private CompletableFuture<Void> startWorkload(LogNode node) {
        Runnable writer = () -> writeRow(node);
        Runnable dropper = () -> {
            node.recycleSegments();
            dropCount.incrementAndGet();
        };
        return CompletableFuture.allOf(Stream.concat(
                        Stream.generate(() -> writer).limit(WRITER_COUNT), Stream.of(dropper))
                .map(task -> CompletableFuture.runAsync(() -> repeatTask(task), run -> new Thread(run).start()))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void repeatTask(Runnable task) {
        try {
            while (!isStopped) {
                task.run();
            }
        } finally {
            isStopped = true;
        }
    }

    private String writeRow(LogNode node) {
        String key = "%08d".formatted(keyCount.incrementAndGet());
        node.insertRow("shop.rows", key, VALUE_BYTES);
        acknowledgedKeys.add(key);
        return key;
    }

    private static Map<String, Object> createEncryptionOptions() throws Exception {
        String password = "password";
        KeyStore keys = KeyStore.getInstance("JCEKS");
        keys.load(null, null);
        keys.setKeyEntry("log", new SecretKeySpec(new byte[16], "AES"), password.toCharArray(), null);
        Path path = FIXTURE.createDirectory().resolve("keystore");
        try (OutputStream output = Files.newOutputStream(path)) {
            keys.store(output, password.toCharArray());
        }
        Map<String, String> parameters = Map.of(
                "keystore",
                path.toString(),
                "store_type",
                "JCEKS",
                "keystore_password",
                password,
                "key_password",
                password);
        return Map.of(
                "enabled",
                true,
                "chunk_length_kb",
                4,
                "key_alias",
                "log",
                "key_provider",
                List.of(Map.of(
                        "class_name",
                        "org.apache.cassandra.security.JKSKeyProvider",
                        "parameters",
                        List.of(parameters))));
    }
}
