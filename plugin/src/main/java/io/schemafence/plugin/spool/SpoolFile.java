package io.schemafence.plugin.spool;

import io.schemafence.plugin.node.PluginDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** The reference count and live bytes of one spool file. Its writer holds the first reference. Thread-safe. */
final class SpoolFile {
    private final Path path;
    private final Consumer<SpoolFile> deletionListener;
    private int referenceCount = 1;
    private boolean hasWriter = true;
    private long liveBytes;
    private long deadBytes;

    SpoolFile(Path path, Consumer<SpoolFile> deletionListener) {
        this.path = path;
        this.deletionListener = deletionListener;
    }

    Path getPath() {
        return path;
    }

    /** Returns by how much the released bytes exceed the live bytes. */
    synchronized long getExcessDeadBytes() {
        return deadBytes - liveBytes;
    }

    synchronized boolean isMissing() {
        return !hasWriter && liveBytes > 0 && Files.notExists(path);
    }

    synchronized void releaseWriter() {
        hasWriter = false;
        releaseBytes(0);
    }

    synchronized void retainBytes(long byteCount) {
        referenceCount++;
        liveBytes += byteCount;
    }

    synchronized void releaseBytes(long byteCount) {
        liveBytes -= byteCount;
        deadBytes += byteCount;
        if (--referenceCount == 0) {
            deletionListener.accept(this);
            PluginDirectory.deleteTemporaryFile(path);
        }
    }
}
