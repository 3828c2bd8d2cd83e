package io.schemafence.plugin.spool;

import java.nio.file.Path;

/** A reference-counted, immutable byte range of a spool file. Readable once its writer is closed. Thread-safe. */
public final class SpoolRegion {
    private final SpoolFile file;
    private final long offset;
    private final long length;
    private int referenceCount = 1;

    SpoolRegion(SpoolFile file, long offset, long length) {
        this.file = file;
        this.offset = offset;
        this.length = length;
        file.retainBytes(length);
    }

    public Path getPath() {
        return file.getPath();
    }

    public long getOffset() {
        return offset;
    }

    public long getLength() {
        return length;
    }

    /** Returns whether most of the region's file has been released. */
    public boolean isInSparseFile() {
        return file.getExcessDeadBytes() > 0;
    }

    public synchronized void retain() {
        referenceCount++;
    }

    public synchronized void release() {
        if (--referenceCount == 0) {
            file.releaseBytes(length);
        }
    }
}
