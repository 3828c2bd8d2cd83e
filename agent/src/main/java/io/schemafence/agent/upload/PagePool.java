package io.schemafence.agent.upload;

import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Recycles the pages of pack buffers, and bounds the number of full packs in memory. Thread-safe. */
final class PagePool {
    static final int PAGE_BYTES = 256 << 10;

    private final Deque<byte[]> freePages = new ConcurrentLinkedDeque<>();

    private final int packCapacity;
    private int reservedPackCount;

    PagePool(int packCapacity) {
        this.packCapacity = packCapacity;
    }

    /** The right to hold one full pack. */
    interface Reservation extends AutoCloseable {
        @Override
        void close();
    }

    synchronized Reservation reservePack() throws InterruptedException {
        while (reservedPackCount >= packCapacity) {
            wait();
        }
        reservedPackCount++;
        return this::endReservation;
    }

    private synchronized void endReservation() {
        reservedPackCount--;
        notifyAll();
    }

    byte[] acquirePage() {
        byte[] page = freePages.pollLast();
        return page == null ? new byte[PAGE_BYTES] : page;
    }

    void releasePages(List<byte[]> pages) {
        freePages.addAll(pages);
    }

    /** Leaves the free pages to the garbage collector, so that a restore can use the heap. */
    void clear() {
        freePages.clear();
    }
}
