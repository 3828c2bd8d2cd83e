package io.schemafence.agent.restore.stream;

import java.io.IOException;
import java.nio.ByteBuffer;

/** An input that the worker reads through a {@link FileStreamServer}. */
public interface ServedFile {
    /** Returns between 1 and {@code maxLength} bytes from {@code offset}. */
    ByteBuffer readBytes(long offset, int maxLength) throws IOException;

    /** Called when the worker will read no more. */
    void finishReading();
}
