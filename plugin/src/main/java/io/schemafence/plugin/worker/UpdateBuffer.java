package io.schemafence.plugin.worker;

import com.google.common.collect.AbstractIterator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serialized updates in a few large arrays, which cost the garbage collector far less than an object for each. */
final class UpdateBuffer {
    /** The heap that an update takes beyond its bytes, also while it is sorted. */
    private static final int UPDATE_OVERHEAD_BYTES = 72;

    private static final int MIN_PAGE_BYTES = 4 << 10;
    private static final int MAX_PAGE_BYTES = 256 << 10;
    private static final int BATCH_SIZE = 32;
    private static final int CACHE_LINE_BYTES = 64;

    /** The processor finds the rest of a longer update by itself. */
    private static final int MAX_PREFETCHED_LINE_COUNT = 8;

    private final List<ByteBuffer> pages = new ArrayList<>();
    private ByteBuffer page = ByteBuffer.allocate(0);

    /** For each update, the upper half of its token and then its index. */
    private long[] sortKeys = new long[16];

    /** For each update, the index of its page and then its offset there. */
    private long[] addresses = new long[16];

    private int count;
    private long memoryBytes;
    private long updateBytes;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the reads.
    private int prefetchSum;

    void addUpdate(LogUpdate update) {
        if (page.remaining() < update.getEncodedSize()) {
            page = ByteBuffer.allocate(Math.max(
                    update.getEncodedSize(), (int) Math.min(MAX_PAGE_BYTES, MIN_PAGE_BYTES + memoryBytes / 4)));
            pages.add(page);
            memoryBytes += page.capacity();
        }
        if (count == sortKeys.length) {
            sortKeys = Arrays.copyOf(sortKeys, 2 * count);
            addresses = Arrays.copyOf(addresses, 2 * count);
        }
        sortKeys[count] = (update.getToken() >> Integer.SIZE << Integer.SIZE) | count;
        addresses[count++] = ((long) (pages.size() - 1) << Integer.SIZE) | page.position();
        update.writeTo(page);
        updateBytes += update.getEncodedSize();
        memoryBytes += UPDATE_OVERHEAD_BYTES;
    }

    long getMemoryBytes() {
        return memoryBytes;
    }

    /** Sorts by the tokens' upper halves as primitives, so that only updates with equal ones are compared as objects. */
    Iterator<LogUpdate> sortUpdates() {
        Arrays.sort(sortKeys, 0, count);
        return new AbstractIterator<>() {
            private LogUpdate[] batch = {};
            private int batchStart;
            private int indexInBatch;

            @Override
            protected @Nullable LogUpdate computeNext() {
                if (indexInBatch == batch.length) {
                    batchStart += batch.length;
                    batch = readBatch(batchStart);
                    indexInBatch = 0;
                }
                return batch.length == 0 ? endOfData() : batch[indexInBatch++];
            }
        };
    }

    /** Returns the next updates in order, with all that have the upper half of the last one. */
    private LogUpdate[] readBatch(int start) {
        int end = Math.min(count, start + BATCH_SIZE);
        while (end < count && hasSameUpperHalf(end - 1, end)) {
            end++;
        }
        long[] batchAddresses = new long[end - start];
        for (int index = start; index < end; index++) {
            batchAddresses[index - start] = addresses[(int) sortKeys[index]];
        }
        prefetchUpdates(batchAddresses);
        LogUpdate[] batch = new LogUpdate[end - start];
        for (int index = 0; index < batch.length; index++) {
            batch[index] = LogUpdate.wrapEncoded(getPage(batchAddresses[index]), (int) batchAddresses[index]);
        }
        int groupStart = start;
        for (int index = start + 1; index <= end; index++) {
            if (index == end || !hasSameUpperHalf(groupStart, index)) {
                Arrays.sort(batch, groupStart - start, index - start, LogUpdate.ORDER);
                groupStart = index;
            }
        }
        return batch;
    }

    private boolean hasSameUpperHalf(int leftIndex, int rightIndex) {
        return (sortKeys[leftIndex] ^ sortKeys[rightIndex]) >> Integer.SIZE == 0;
    }

    /**
     * In token order, each update misses the processor's caches. These reads do not depend on each other, so their misses overlap.
     * See journal/log-transcoder.md.
     */
    private void prefetchUpdates(long[] batchAddresses) {
        int sum = 0;
        int lineCount =
                (int) Math.min(MAX_PREFETCHED_LINE_COUNT, 1 + updateBytes / Math.max(1, count) / CACHE_LINE_BYTES);
        for (long address : batchAddresses) {
            byte[] bytes = getPage(address).array();
            int end = Math.min(bytes.length, (int) address + lineCount * CACHE_LINE_BYTES);
            for (int offset = (int) address; offset < end; offset += CACHE_LINE_BYTES) {
                sum += bytes[offset];
            }
        }
        prefetchSum = sum;
    }

    private ByteBuffer getPage(long address) {
        return pages.get((int) (address >> Integer.SIZE));
    }
}
