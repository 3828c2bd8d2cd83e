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
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.apache.cassandra.io.util.BufferedDataOutputStreamPlus;
import org.apache.cassandra.io.util.NIODataInputStream;
import org.jspecify.annotations.Nullable;

/**
 * An external merge sort of serialized updates. It drops duplicates, so a write that several replicas have logged is decoded
 * once, and its files stay within 1.25 times the distinct updates plus {@code spareDiskBytes}. Not thread-safe.
 */
final class LogSorter implements Closeable {
    /** The buffers of a file that is being read. */
    private static final int READER_BYTES = 160 << 10;

    /** Sorting and compressing a buffer takes several times as long as filling one. */
    private static final int MAX_PENDING_SPILL_COUNT = 3;

    private static final long MEMORY_UNIT_BYTES = 4 << 20;

    /** The part of the heap that is left for the requests' own memory, rows and the young generation. */
    private static final long RESERVED_HEAP_BYTES = 900L << 20;

    private static final Executor SPILL_THREADS = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("log-spill-%d")
            .setDaemon(true)
            .build());

    /** In units of {@link #MEMORY_UNIT_BYTES}. With these, a sorter that has not spilled exceeds its own memory. */
    private static final Semaphore SHARED_MEMORY = new Semaphore(
            (int) (Math.max(0, Runtime.getRuntime().maxMemory() - RESERVED_HEAP_BYTES) / MEMORY_UNIT_BYTES));

    private final Path directory;
    private final long memoryBytes;
    private final Deque<SortedFile> files = new ArrayDeque<>();
    private final Queue<ListenableFuture<?>> pendingSpills = new ArrayDeque<>();
    private final long spareDiskBytes;
    private final boolean usesSharedMemory;
    private UpdateBuffer buffer = new UpdateBuffer();
    private int sharedUnitCount;

    /** The updates in the files and the buffer. Like the next sizes, it is uncompressed. */
    private long storedBytes;

    /** A lower bound on the distinct updates: the result of the last merge, or the largest input. */
    private long distinctBytes;

    private long currentInputBytes;
    private int currentInputIndex;

    LogSorter(Path directory, long memoryBytes, long spareDiskBytes, boolean usesSharedMemory) {
        this.usesSharedMemory = usesSharedMemory;
        this.directory = directory;
        this.memoryBytes = memoryBytes;
        this.spareDiskBytes = spareDiskBytes;
    }

    void addUpdate(LogUpdate update) throws IOException {
        buffer.addUpdate(update);
        storedBytes += update.getSize();
        currentInputBytes = update.getSize() + (update.getInputIndex() == currentInputIndex ? currentInputBytes : 0);
        currentInputIndex = update.getInputIndex();
        distinctBytes = Math.max(distinctBytes, currentInputBytes);
        if (buffer.getMemoryBytes() < memoryBytes / (1 + MAX_PENDING_SPILL_COUNT) || tryKeepInMemory()) {
            return;
        }
        if (storedBytes > distinctBytes + distinctBytes / 4 + spareDiskBytes) {
            compactFiles();
        } else {
            spillBuffer();
        }
        buffer = new UpdateBuffer();
        if (files.size() == 1) {
            // The first buffer can exceed its share of memoryBytes.
            awaitSpills(0);
            releaseSharedMemory();
        }
    }

    /** Spilling takes a third of the time of a conversion, so the first buffer takes as much memory as is free. */
    private boolean tryKeepInMemory() {
        if (!files.isEmpty() || !usesSharedMemory) {
            return false;
        }
        while (buffer.getMemoryBytes() > memoryBytes + sharedUnitCount * MEMORY_UNIT_BYTES) {
            if (!SHARED_MEMORY.tryAcquire()) {
                return false;
            }
            sharedUnitCount++;
        }
        return true;
    }

    private void releaseSharedMemory() {
        SHARED_MEMORY.release(sharedUnitCount);
        sharedUnitCount = 0;
    }

    /** Returns the distinct updates in order. The iterator throws {@link UncheckedIOException}. */
    PeekingIterator<LogUpdate> sortUpdates() throws IOException {
        if (files.isEmpty()) {
            return sortBuffer(buffer);
        }
        awaitSpills(0);
        for (int count = countMergeableFiles(); count < files.size(); count = countMergeableFiles()) {
            // The last intermediate merge rewrites no more files than the final one requires.
            int mergedCount = Math.min(count, files.size() - count + 1);
            replaceFiles(mergedCount, mergeUpdates(openFiles(mergedCount)));
        }
        List<Iterator<LogUpdate>> inputs = openFiles(files.size());
        inputs.add(sortBuffer(buffer));
        return mergeUpdates(inputs);
    }

    /** Deletes the files. */
    @Override
    public void close() throws IOException {
        buffer = new UpdateBuffer();
        releaseSharedMemory();
        // A spill is pending only after another failure, which the caller reports.
        var unused = Futures.getUnchecked(Futures.successfulAsList(pendingSpills));
        while (!files.isEmpty()) {
            files.remove().close();
        }
    }

    private static PeekingIterator<LogUpdate> sortBuffer(UpdateBuffer updates) {
        return dropDuplicates(updates.sortUpdates());
    }

    private void spillBuffer() throws IOException {
        awaitSpills(MAX_PENDING_SPILL_COUNT - 1);
        SortedFile file = createFile();
        UpdateBuffer updates = buffer;
        pendingSpills.add(Futures.submit(
                () -> {
                    file.writeUpdates(sortBuffer(updates));
                    return file;
                },
                SPILL_THREADS));
    }

    /** Merges the files and the buffer into one file without duplicates. */
    private void compactFiles() throws IOException {
        Iterator<LogUpdate> updates = sortUpdates();
        replaceFiles(files.size(), updates);
        storedBytes = files.element().updateBytes;
        distinctBytes = storedBytes;
    }

    /** Writes {@code updates} to a new last file, and removes the first {@code count} files. */
    private void replaceFiles(int count, Iterator<LogUpdate> updates) throws IOException {
        createFile().writeUpdates(updates);
        for (int index = 0; index < count; index++) {
            files.remove().close();
        }
    }

    private void awaitSpills(int remainingCount) throws IOException {
        while (pendingSpills.size() > remainingCount) {
            Futures.getChecked(pendingSpills.remove(), IOException.class);
        }
    }

    private SortedFile createFile() throws IOException {
        SortedFile file = new SortedFile(new SegmentedFile(directory));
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

    private List<Iterator<LogUpdate>> openFiles(int count) throws IOException {
        List<Iterator<LogUpdate>> inputs = new ArrayList<>();
        for (SortedFile file : Iterables.limit(files, count)) {
            inputs.add(file.readUpdates());
        }
        return inputs;
    }

    private static PeekingIterator<LogUpdate> mergeUpdates(List<Iterator<LogUpdate>> inputs) {
        return dropDuplicates(Iterators.mergeSorted(inputs, LogUpdate.ORDER));
    }

    private static PeekingIterator<LogUpdate> dropDuplicates(Iterator<LogUpdate> sorted) {
        PeekingIterator<LogUpdate> updates = Iterators.peekingIterator(sorted);
        return Iterators.peekingIterator(Iterators.filter(
                updates, update -> !updates.hasNext() || LogUpdate.ORDER.compare(update, updates.peek()) != 0));
    }

    /** A compressed temporary file that is written once, then read once. */
    private static final class SortedFile implements Closeable {
        private final SegmentedFile file;
        private final Closer readers = Closer.create();
        private long remainingCount;
        private long updateBytes;
        private long maxUpdateBytes;

        SortedFile(SegmentedFile file) {
            this.file = file;
        }

        void writeUpdates(Iterator<LogUpdate> updates) throws IOException {
            try (BufferedDataOutputStreamPlus output = file.openOutput()) {
                while (updates.hasNext()) {
                    LogUpdate update = updates.next();
                    update.writeTo(output);
                    remainingCount++;
                    updateBytes += update.getSize();
                    maxUpdateBytes = Math.max(maxUpdateBytes, update.getSize());
                }
            }
        }

        Iterator<LogUpdate> readUpdates() throws IOException {
            NIODataInputStream input = readers.register(file.openInput());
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
            try (file) {
                readers.close();
            }
        }
    }
}
