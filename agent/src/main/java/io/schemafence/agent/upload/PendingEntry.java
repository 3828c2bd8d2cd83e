package io.schemafence.agent.upload;

import io.schemafence.agent.source.SourceEntry;
import io.schemafence.agent.source.SourceFile;
import io.schemafence.agent.validation.EntryValidator;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.repository.pack.Extents;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;

/** A changed entry whose extents are being collected. Thread-safe. */
final class PendingEntry {

    private final SourceEntry source;

    private final Pin pin;
    private final EntryValidator validator;
    private final List<Map<Long, Extent>> extentsByFile;

    /** Starts at one, for the dispatcher, so that the entry cannot complete while reads are still being added. */
    private final AtomicInteger pendingReadCount = new AtomicInteger(1);

    PendingEntry(SourceEntry source) {
        this.source = source;
        this.pin = new Pin(source.handle());
        this.validator = new EntryValidator(source);
        this.extentsByFile = source.files().stream()
                .<Map<Long, Extent>>map(file -> new TreeMap<>())
                .toList();
    }

    /** Counts the reasons to keep an entry's files on the node: the entry is incomplete, or an extent is not stored. */
    static final class Pin {
        private final long handle;
        private final AtomicInteger referenceCount = new AtomicInteger(1);

        private Pin(long handle) {
            this.handle = handle;
        }

        void addReference() {
            referenceCount.incrementAndGet();
        }

        /** Adds the handle to {@code releasedHandles} if this was the last reference. */
        void removeReference(Collection<Long> releasedHandles) {
            if (referenceCount.decrementAndGet() == 0) {
                releasedHandles.add(handle);
            }
        }
    }

    SourceEntry getSource() {
        return source;
    }

    EntryValidator getValidator() {
        return validator;
    }

    Pin getPin() {
        return pin;
    }

    void startRead() {
        pendingReadCount.incrementAndGet();
    }

    /** Returns whether this was the last read. */
    boolean finishRead() {
        return pendingReadCount.decrementAndGet() == 0;
    }

    synchronized void addExtent(int fileIndex, long fileOffset, Extent extent) {
        extentsByFile.get(fileIndex).put(fileOffset, extent);
    }

    /** Returns the entry with those files whose extents are all present. A file that changed during a read is absent. */
    synchronized DataEntry buildEntry() {
        DataEntry.Builder entry = source.description().toBuilder();
        for (int i = 0; i < extentsByFile.size(); i++) {
            SourceFile file = source.files().get(i);
            Collection<Extent> extents = extentsByFile.get(i).values();
            long extentBytes = 0;
            for (Extent extent : extents) {
                extentBytes += Extents.getContentLength(extent);
            }
            if (extentBytes == file.size()) {
                entry.addFiles(StoredFile.newBuilder()
                        .setName(file.name())
                        .setSize(file.size())
                        .setFingerprint(file.fingerprint().toBytes())
                        .addAllExtents(extents));
            }
        }
        return entry.build();
    }
}
