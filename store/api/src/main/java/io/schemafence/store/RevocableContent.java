package io.schemafence.store;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicBoolean;

/** Content whose streams fail once {@code isRevoked} is set, so that an abandoned request cannot send a reused buffer. */
record RevocableContent(ObjectContent content, AtomicBoolean isRevoked) implements ForwardingContent {
    @Override
    public InputStream openStream() {
        InputStream input = content.openStream();
        return new BlockInputStream() {
            @Override
            protected int readBlock(byte[] target, int offset, int length) throws IOException {
                int count = input.read(target, offset, length);
                // Checked after the read: bytes that are returned were copied before the owner could reuse the buffer.
                VarHandle.acquireFence();
                if (isRevoked.get()) {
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
}
