package io.schemafence.plugin.memtable;

import io.schemafence.plugin.spool.Spool;
import io.schemafence.plugin.spool.SpoolWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.ObjIntConsumer;

/** The spool files of one capturing thread. Its images are readable once it has been closed without an exception. */
public record CaptureOutput(SpoolWriter images, SpoolWriter hashes) implements AutoCloseable {
    CaptureOutput(Spool spool, ObjIntConsumer<Path> writeListener) {
        this(new SpoolWriter(spool, "images", writeListener), new SpoolWriter(spool, "hashes", writeListener));
    }

    @Override
    public void close() throws IOException {
        try (hashes) {
            images.close();
        }
    }
}
