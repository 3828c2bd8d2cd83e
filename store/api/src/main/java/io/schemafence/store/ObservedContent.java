package io.schemafence.store;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.IntConsumer;

/** Content that passes the size of each read of its streams to {@code listener}, and 0 when a stream is opened. */
public record ObservedContent(ObjectContent content, IntConsumer listener) implements ForwardingContent {

    @Override
    public InputStream openStream() {
        InputStream input = content.openStream();
        listener.accept(0);
        return new BlockInputStream() {
            @Override
            protected int readBlock(byte[] target, int offset, int length) throws IOException {
                int count = input.read(target, offset, length);
                listener.accept(Math.max(count, 0));
                return count;
            }

            @Override
            public void close() throws IOException {
                input.close();
            }
        };
    }
}
