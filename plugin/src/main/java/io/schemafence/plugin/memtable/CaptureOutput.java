package io.schemafence.plugin.memtable;

import io.schemafence.plugin.spool.Spool;
import io.schemafence.plugin.spool.SpoolWriter;
import java.io.IOException;

/** The spool files of one capturing thread. Its images are readable once it has been closed without an exception. */
public record CaptureOutput(SpoolWriter images, SpoolWriter hashes) implements AutoCloseable {
    CaptureOutput(Spool spool) {
        this(new SpoolWriter(spool, "images"), new SpoolWriter(spool, "hashes"));
    }

    @Override
    public void close() throws IOException {
        try (hashes) {
            images.close();
        }
    }
}
