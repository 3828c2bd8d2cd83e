package io.schemafence.plugin.memtable;

import io.schemafence.plugin.spool.Spool;
import io.schemafence.plugin.spool.SpoolWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The spool files of one capturing thread. Its images are readable after {@link MemtableCapture#commitOutput}. */
public final class CaptureOutput implements AutoCloseable {
    private final SpoolWriter images;
    private final SpoolWriter hashes;
    private final List<NewCapture> captures = new ArrayList<>();
    private boolean writersClosed;

    /** {@code capture} replaces {@code previous}, which is null if the memtable has no other. */
    record NewCapture(long memtableId, @Nullable CapturedMemtable previous, CapturedMemtable capture) {}

    CaptureOutput(Spool spool, ObjIntConsumer<Path> writeListener) {
        images = new SpoolWriter(spool, "images", writeListener);
        hashes = new SpoolWriter(spool, "hashes", writeListener);
    }

    SpoolWriter getImageWriter() {
        return images;
    }

    SpoolWriter getHashWriter() {
        return hashes;
    }

    void addCapture(NewCapture capture) {
        captures.add(capture);
    }

    /** Makes the captures readable, and passes their references to the caller. */
    List<NewCapture> finishCaptures() throws IOException {
        closeWriters();
        List<NewCapture> finished = List.copyOf(captures);
        captures.clear();
        return finished;
    }

    private void closeWriters() throws IOException {
        if (!writersClosed) {
            writersClosed = true;
            try (hashes) {
                images.close();
            }
        }
    }

    @Override
    public void close() throws IOException {
        captures.forEach(unfinished -> unfinished.capture().releaseRegions());
        captures.clear();
        closeWriters();
    }
}
