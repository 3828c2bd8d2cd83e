package io.schemafence.repository.store;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** Content whose streams fail once it is closed, so that an abandoned request cannot send a reused buffer. */
final class RevocableContent implements ObjectContent, AutoCloseable {
    private final ObjectContent content;
    private volatile boolean closed;

    RevocableContent(ObjectContent content) {
        this.content = content;
    }

    @Override
    public long getLength() {
        return content.getLength();
    }

    @Override
    public Optional<List<ByteBuffer>> findBuffers() {
        return content.findBuffers();
    }

    @Override
    public InputStream openStream() {
        InputStream input = content.openStream();
        return new BlockInputStream() {
            @Override
            protected int readBlock(byte[] target, int offset, int length) throws IOException {
                int count = input.read(target, offset, length);
                // Checked after the read: bytes that are returned were copied before the owner could reuse the buffer.
                VarHandle.acquireFence();
                if (closed) {
                    throw new StoreException(StoreErrorKind.TRANSIENT, "The write was abandoned");
                }
                return count;
            }

            @Override
            public void close() throws IOException {
                input.close();
            }
        };
    }

    @Override
    public void close() {
        closed = true;
    }
}
