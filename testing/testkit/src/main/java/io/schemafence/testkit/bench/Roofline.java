package io.schemafence.testkit.bench;

import com.google.common.math.Quantiles;
import com.sun.nio.file.ExtendedOpenOption;
import io.schemafence.agent.source.SourceFile;
import io.schemafence.agent.source.SourceReader;
import io.schemafence.repository.pack.Extents;
import io.schemafence.store.ObjectStore;
import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Measures the disk's and the store's own limits, each alone, in megabytes per second. */
public final class Roofline {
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
                reads.add(() ->
                        reader.get().readDirect(file.path(), offset, length).remaining());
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

    /** Returns the median time of a small PUT, in seconds, and deletes the objects. */
    public static double measureRequestSeconds(ObjectStore store) {
        List<String> keys = IntStream.range(0, 21)
                .mapToObj(index -> KEY_PREFIX + "/request-" + index)
                .toList();
        List<Double> seconds = new ArrayList<>();
        for (String key : keys) {
            long startNanos = System.nanoTime();
            store.put(key, new byte[1000]);
            seconds.add((System.nanoTime() - startNanos) / 1e9);
        }
        store.delete(keys);
        return Quantiles.median().compute(seconds);
    }

    /** Reads every object under {@code prefix}, and discards the bytes without hashing them. */
    static double measureStoreRead(ObjectStore store, String prefix) {
        return measureRate(store.list(prefix)
                .<Callable<Integer>>map(object -> () -> {
                    byte[] buffer = new byte[128 << 10];
                    int byteCount = 0;
                    try (InputStream input = store.openRange(object.key(), 0, object.size())) {
                        for (int count = 0; count >= 0; count = input.read(buffer)) {
                            byteCount += count;
                        }
                    }
                    return byteCount;
                })
                .toList());
    }

    /** Writes at least {@code byteCount} bytes to a temporary file in {@code directory}, with direct I/O. */
    static double measureDiskWrite(Path directory, long byteCount) throws IOException {
        byte[] content = new byte[1 << 20];
        ThreadLocalRandom.current().nextBytes(content);
        ByteBuffer buffer = ByteBuffer.allocateDirect(2 * content.length)
                .alignedSlice(content.length)
                .put(content)
                .flip();
        Path path = Files.createTempFile(directory, KEY_PREFIX, null);
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw");
                FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT)) {
            file.setLength(byteCount);
            return measureRate(LongStream.iterate(0, offset -> offset < byteCount, offset -> offset + content.length)
                    .<Callable<Integer>>mapToObj(offset -> () -> channel.write(buffer.duplicate(), offset))
                    .toList());
        } finally {
            Files.delete(path);
        }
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
