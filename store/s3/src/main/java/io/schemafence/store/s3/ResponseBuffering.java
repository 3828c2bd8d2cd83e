package io.schemafence.store.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;

/**
 * Reads every XML response body before the SDK parses it. The parser discards the {@link IOException} of a broken
 * connection, so a truncated {@code NoSuchKey} would otherwise be classified as a missing bucket.
 */
final class ResponseBuffering implements ExecutionInterceptor {
    @Override
    public Optional<InputStream> modifyHttpResponseContent(
            Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
        boolean isObjectContent = context.request() instanceof GetObjectRequest
                && context.httpResponse().isSuccessful();
        return isObjectContent ? context.responseBody() : context.responseBody().map(ResponseBuffering::bufferBody);
    }

    private static InputStream bufferBody(InputStream body) {
        try (body) {
            return new ByteArrayInputStream(body.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
