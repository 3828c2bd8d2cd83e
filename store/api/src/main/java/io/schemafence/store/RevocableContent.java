package io.schemafence.store;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.VarHandle;

/** Content whose streams fail once it is closed, so that an abandoned request cannot send a reused buffer. */
final class RevocableContent implements ForwardingContent, AutoCloseable {
    private final ObjectContent content;
    private volatile boolean closed;

    RevocableContent(ObjectContent content) {
        this.content = content;
    }

    @Override
    public ObjectContent content() {
        return content;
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
