package io.schemafence.store;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** Has the bytes of {@link #content}, and changes only how its streams are read. */
public interface ForwardingContent extends ObjectContent {
    ObjectContent content();

    @Override
    default long getLength() {
        return content().getLength();
    }

    @Override
    default Optional<List<ByteBuffer>> findBuffers() {
        return content().findBuffers();
    }
}
