package io.schemafence.store.s3;

import io.schemafence.store.BlockInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;

/** Reads a range of an object, and requests the rest again when the connection fails or the body ends early. */
final class ResumingInputStream extends BlockInputStream {
    private static final int MAX_ATTEMPTS_PER_READ = 4;

    private final LongFunction<Optional<RangeResponse>> responseFactory;
    private @Nullable RangeResponse response;
    private long readCount;
    private long totalCount;

    /** {@code responseFactory} takes the number of bytes to skip, and returns empty if no byte is left. */
    ResumingInputStream(LongFunction<Optional<RangeResponse>> responseFactory) {
        this.responseFactory = responseFactory;
        openResponse();
    }

    @Override
    protected int readBlock(byte[] target, int offset, int length) throws IOException {
        for (int attempt = 1; response != null && readCount < totalCount; attempt++) {
            try {
                int count = response.body().read(target, offset, (int) Math.min(length, totalCount - readCount));
                if (count < 0) {
                    throw new EOFException("the body is shorter than the requested range");
                }
                readCount += count;
                return count;
            } catch (IOException | SdkException e) {
                if (attempt == MAX_ATTEMPTS_PER_READ || Thread.currentThread().isInterrupted()) {
                    throw new IOException(
                            "The response failed after " + readCount + " of " + totalCount + " bytes: " + e, e);
                }
                response.body().abort();
                openResponse();
            }
        }
        return -1;
    }

    /** Aborts an unfinished response, since closing it would download the rest. */
    @Override
    public void close() throws IOException {
        if (response != null && readCount < totalCount) {
            response.body().abort();
        } else if (response != null) {
            response.body().close();
        }
    }

    private void openResponse() {
        response = responseFactory.apply(readCount).orElse(null);
        totalCount = readCount + (response == null ? 0 : response.expectedLength());
    }
}
