package io.schemafence.agent.upload;

import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Recycles the pages of pack buffers. The number of upload workers bounds how many are in use. Thread-safe. */
final class PagePool {
    static final int PAGE_BYTES = 256 << 10;

    private final Deque<byte[]> freePages = new ConcurrentLinkedDeque<>();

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
