package io.schemafence.repository.s3;

import io.schemafence.repository.store.BlockInputStream;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/** Reads a response body, and requests the rest again when the connection fails. */
final class ResumingInputStream extends BlockInputStream {
    private static final int MAX_ATTEMPTS_PER_READ = 4;

    private final LongFunction<Optional<ResponseInputStream<GetObjectResponse>>> responseFactory;
    private @Nullable ResponseInputStream<GetObjectResponse> response;
    private long readCount;
    private long totalCount;

    /** {@code responseFactory} takes the number of bytes to skip, and returns empty if no byte is left. */
    ResumingInputStream(LongFunction<Optional<ResponseInputStream<GetObjectResponse>>> responseFactory) {
        this.responseFactory = responseFactory;
        openResponse();
    }

    @Override
    protected int readBlock(byte[] target, int offset, int length) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                int count = response == null ? -1 : response.read(target, offset, length);
                readCount += Math.max(count, 0);
                return count;
            } catch (IOException | SdkException e) {
                if (attempt == MAX_ATTEMPTS_PER_READ || Thread.currentThread().isInterrupted()) {
                    throw new IOException(
                            "The response failed after " + readCount + " of " + totalCount + " bytes: " + e, e);
                }
                Objects.requireNonNull(response).abort();
                openResponse();
            }
        }
    }

    /** Aborts an unfinished response, since closing it would download the rest. */
    @Override
    public void close() throws IOException {
        if (response != null && readCount < totalCount) {
            response.abort();
        } else if (response != null) {
            response.close();
        }
    }

    private void openResponse() {
        response = responseFactory.apply(readCount).orElse(null);
        totalCount = readCount + (response == null ? 0 : response.response().contentLength());
    }
}
