package io.schemafence.plugin.worker;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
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

    private final Path directory;
    private final long memoryBytes;
    private final List<LogUpdate> buffer = new ArrayList<>();
    private final Deque<SortedFile> files = new ArrayDeque<>();
    private long bufferBytes;

    LogSorter(Path directory, long memoryBytes) {
        this.directory = directory;
        this.memoryBytes = memoryBytes;
    }

    void addUpdate(LogUpdate update) throws IOException {
        buffer.add(update);
        bufferBytes += UPDATE_OVERHEAD_BYTES + update.getSize();
        if (bufferBytes >= memoryBytes) {
            spillBuffer();
        }
    }

    /** Returns the distinct updates in order. The iterator throws {@link UncheckedIOException}. */
    PeekingIterator<LogUpdate> sortUpdates() throws IOException {
        if (files.isEmpty()) {
            return sortBuffer();
        }
        spillBuffer();
        for (int count = countMergeableFiles(); count < files.size(); count = countMergeableFiles()) {
            // The last intermediate merge rewrites no more files than the final one requires.
            int mergedCount = Math.min(count, files.size() - count + 1);
            writeFile(mergeFiles(mergedCount));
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
        while (!files.isEmpty()) {
            files.remove().close();
        }
    }

    private PeekingIterator<LogUpdate> sortBuffer() {
        buffer.sort(LogUpdate.ORDER);
        return dropDuplicates(buffer.iterator());
    }

    private void spillBuffer() throws IOException {
        writeFile(sortBuffer());
        buffer.clear();
        bufferBytes = 0;
    }

    private void writeFile(Iterator<LogUpdate> updates) throws IOException {
        SortedFile file = new SortedFile(Files.createTempFile(directory, "log-", ".tmp"));
        files.add(file);
        file.writeUpdates(updates);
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
