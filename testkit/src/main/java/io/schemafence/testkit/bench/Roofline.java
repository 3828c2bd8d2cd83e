package io.schemafence.testkit.bench;

import io.schemafence.agent.source.SourceFile;
import io.schemafence.agent.source.SourceReader;
import io.schemafence.repository.pack.Extents;
import io.schemafence.repository.store.ObjectStore;
import io.schemafence.testkit.process.Unchecked;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Measures the disk's and the store's own limits, each alone, in megabytes per second. */
final class Roofline {
    /** The prefix of the objects that {@link #measureStoreWrite} leaves in the store. */
    static final String KEY_PREFIX = "roofline";

    private static final int CONCURRENCY = 32;

    private Roofline() {}

    /** Reads the Data.db files of all tables with direct I/O, and discards the bytes. */
    static double measureDiskRead(Path dataDirectory) {
        ThreadLocal<SourceReader> reader = ThreadLocal.withInitial(SourceReader::new);
        List<Callable<Integer>> reads = new ArrayList<>();
        for (SourceFile file : listDataFiles(dataDirectory)) {
            for (long position = 0; position < file.size(); position += SourceReader.MAX_READ_BYTES) {
                long offset = position;
                int length = (int) Math.min(SourceReader.MAX_READ_BYTES, file.size() - offset);
                reads.add(() -> reader.get()
                        .readBlock(file, offset, length, /* paced= */ false)
                        .remaining());
            }
        }
        return measureRate(reads);
    }

    /** Writes at least {@code byteCount} bytes from one buffer in memory, as objects of a pack's size. */
    static double measureStoreWrite(ObjectStore store, long byteCount) {
        byte[] content = new byte[Extents.MAX_LENGTH];
        ThreadLocalRandom.current().nextBytes(content);
        store.put(KEY_PREFIX + "/warm-up", content);
        List<Callable<Integer>> writes = new ArrayList<>();
        for (long offset = 0; offset < byteCount; offset += content.length) {
            String key = KEY_PREFIX + "/" + offset;
            writes.add(() -> {
                store.put(key, content);
                return content.length;
            });
        }
        return measureRate(writes);
    }

    @SuppressWarnings("StreamResourceLeak") // The stream is closed outside the lambda that opens it.
    private static List<SourceFile> listDataFiles(Path dataDirectory) {
        try (Stream<Path> paths = Unchecked.call(() -> Files.walk(dataDirectory, 3))) {
            return paths.filter(
                            path -> !dataDirectory.relativize(path).toString().startsWith("system"))
                    .map(path -> Unchecked.call(() -> SourceFile.readComponent(0, path)))
                    .filter(SourceFile::isDataComponent)
                    .toList();
        }
    }

    /** Each transfer returns its byte count. */
    private static double measureRate(List<Callable<Integer>> transfers) {
        ExecutorService executor = Executors.newFixedThreadPool(CONCURRENCY);
        try {
            long startNanos = System.nanoTime();
            double byteCount = 0;
            for (Future<Integer> transfer : Unchecked.call(() -> executor.invokeAll(transfers))) {
                byteCount += Unchecked.<Integer>call(transfer::get);
            }
            return byteCount * 1e3 / (double) (System.nanoTime() - startNanos);
        } finally {
            executor.shutdownNow();
        }
    }
}
