package io.schemafence.plugin.worker;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.cassandra.io.util.BufferedDataOutputStreamPlus;
import org.apache.cassandra.io.util.NIODataInputStream;
import org.jspecify.annotations.Nullable;

/**
 * An external merge sort of serialized updates. It drops duplicates, so a write that several replicas have logged is decoded
 * once. Not thread-safe.
 */
final class LogSorter implements Closeable {
    /** The heap that an update takes beyond its bytes. */
    private static final int UPDATE_OVERHEAD_BYTES = 72;

    /** The buffers of a file that is being read. */
    private static final int READER_BYTES = 160 << 10;

    /** Sorting and compressing a buffer takes several times as long as filling one. */
    private static final int MAX_PENDING_SPILL_COUNT = 3;

    private static final Executor SPILL_THREADS = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("log-spill-%d")
            .setDaemon(true)
            .build());

    private final Path directory;
    private final long memoryBytes;
    private final List<LogUpdate> buffer = new ArrayList<>();
    private final Deque<SortedFile> files = new ArrayDeque<>();
    private final Queue<ListenableFuture<?>> pendingSpills = new ArrayDeque<>();
    private long bufferBytes;

    LogSorter(Path directory, long memoryBytes) {
        this.directory = directory;
        this.memoryBytes = memoryBytes;
    }

    void addUpdate(LogUpdate update) throws IOException {
        buffer.add(update);
        bufferBytes += UPDATE_OVERHEAD_BYTES + update.getSize();
        if (bufferBytes >= memoryBytes / (1 + MAX_PENDING_SPILL_COUNT)) {
            spillBuffer();
        }
    }

    /** Returns the distinct updates in order. The iterator throws {@link UncheckedIOException}. */
    PeekingIterator<LogUpdate> sortUpdates() throws IOException {
        if (files.isEmpty()) {
            return sortBuffer(buffer);
        }
        spillBuffer();
        awaitSpills(0);
        for (int count = countMergeableFiles(); count < files.size(); count = countMergeableFiles()) {
            // The last intermediate merge rewrites no more files than the final one requires.
            int mergedCount = Math.min(count, files.size() - count + 1);
            createFile().writeUpdates(mergeFiles(mergedCount));
            for (int index = 0; index < mergedCount; index++) {
                files.remove().close();
            }
        }
        return mergeFiles(files.size());
    }

    /** Deletes the files. */
    @Override
    public void close() throws IOException {
        buffer.clear();
        // A spill is pending only after another failure, which the caller reports.
        var unused = Futures.getUnchecked(Futures.successfulAsList(pendingSpills));
        while (!files.isEmpty()) {
            files.remove().close();
        }
    }

    /** Sorts by the tokens' upper halves as primitives, so that only updates with equal ones are compared as objects. */
    private static PeekingIterator<LogUpdate> sortBuffer(List<LogUpdate> updates) {
        long[] keys = new long[updates.size()];
        Arrays.setAll(keys, index -> (updates.get(index).getToken() >> Integer.SIZE << Integer.SIZE) | index);
        Arrays.sort(keys);
        LogUpdate[] sorted = new LogUpdate[keys.length];
        int groupStart = 0;
        for (int index = 0; index < keys.length; index++) {
            sorted[index] = updates.get((int) keys[index]);
            if (index + 1 == keys.length || keys[index] >> Integer.SIZE != keys[index + 1] >> Integer.SIZE) {
                Arrays.sort(sorted, groupStart, index + 1, LogUpdate.ORDER);
                groupStart = index + 1;
            }
        }
        return dropDuplicates(Iterators.forArray(sorted));
    }

    private void spillBuffer() throws IOException {
        awaitSpills(MAX_PENDING_SPILL_COUNT - 1);
        SortedFile file = createFile();
        List<LogUpdate> updates = List.copyOf(buffer);
        pendingSpills.add(Futures.submit(
                () -> {
                    file.writeUpdates(sortBuffer(updates));
                    return file;
                },
                SPILL_THREADS));
        buffer.clear();
        bufferBytes = 0;
    }

    private void awaitSpills(int remainingCount) throws IOException {
        while (pendingSpills.size() > remainingCount) {
            Futures.getChecked(pendingSpills.remove(), IOException.class);
        }
    }

    private SortedFile createFile() throws IOException {
        SortedFile file = new SortedFile(Files.createTempFile(directory, "log-", ".tmp"));
        files.add(file);
        return file;
    }

    /** Returns how many of the first files fit in memory with their largest updates, and at least 2. */
    private int countMergeableFiles() {
        int count = 0;
        long totalBytes = 0;
        for (SortedFile file : files) {
            totalBytes += READER_BYTES + file.maxUpdateBytes;
            if (totalBytes > memoryBytes) {
                break;
            }
            count++;
        }
        return Math.max(2, count);
    }

    private PeekingIterator<LogUpdate> mergeFiles(int count) throws IOException {
        List<Iterator<LogUpdate>> inputs = new ArrayList<>();
        for (SortedFile file : Iterables.limit(files, count)) {
            inputs.add(file.readUpdates());
        }
        return dropDuplicates(Iterators.mergeSorted(inputs, LogUpdate.ORDER));
    }

    private static PeekingIterator<LogUpdate> dropDuplicates(Iterator<LogUpdate> sorted) {
        PeekingIterator<LogUpdate> updates = Iterators.peekingIterator(sorted);
        return Iterators.peekingIterator(Iterators.filter(
                updates, update -> !updates.hasNext() || LogUpdate.ORDER.compare(update, updates.peek()) != 0));
    }

    /** A compressed temporary file that is written once, then read once. */
    private static final class SortedFile implements Closeable {
        private final Path path;
        private final Closer readers = Closer.create();
        private long remainingCount;
        private long maxUpdateBytes;

        SortedFile(Path path) {
            this.path = path;
        }

        void writeUpdates(Iterator<LogUpdate> updates) throws IOException {
            try (BufferedDataOutputStreamPlus output = SpillFile.openOutput(path)) {
                while (updates.hasNext()) {
                    LogUpdate update = updates.next();
                    update.writeTo(output);
                    remainingCount++;
                    maxUpdateBytes = Math.max(maxUpdateBytes, update.getSize());
                }
            }
        }

        Iterator<LogUpdate> readUpdates() throws IOException {
            NIODataInputStream input = readers.register(SpillFile.openInput(path));
            return new AbstractIterator<>() {
                @Override
                protected @Nullable LogUpdate computeNext() {
                    try {
                        return remainingCount-- > 0 ? LogUpdate.readFrom(input) : endOfData();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }
            };
        }

        @Override
        public void close() throws IOException {
            Files.deleteIfExists(path);
            readers.close();
        }
    }
}
