package io.schemafence.store;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/** An input stream that is defined by its array read alone. */
public abstract class BlockInputStream extends InputStream {
    /** Reads between 1 and {@code length} bytes, where {@code length} is positive, or returns -1 at the end. */
    protected abstract int readBlock(byte[] target, int offset, int length) throws IOException;

    @Override
    public final int read() throws IOException {
        byte[] single = new byte[1];
        return readBlock(single, 0, 1) < 0 ? -1 : single[0] & 0xff;
    }

    @Override
    public final int read(byte[] target, int offset, int length) throws IOException {
        Objects.checkFromIndexSize(offset, length, target.length);
        return length == 0 ? 0 : readBlock(target, offset, length);
    }
}
