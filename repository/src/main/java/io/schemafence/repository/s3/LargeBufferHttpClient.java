package io.schemafence.repository.s3;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.TimeUnit;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * Connects the AWS SDK to Apache HttpClient 5 with large socket writes. The SDK's own adapter has no setting for their
 * size, and its system calls are most of an upload's CPU time (journal/s3-client.md).
 */
final class LargeBufferHttpClient implements SdkHttpClient {
    /** The most that the JDK passes to one socket write. */
    private static final int WRITE_SIZE = 128 * 1024;

    /** A paced body returns short reads, which must not be combined into a burst. */
    private static final int MIN_WRITE_SIZE = 8 * 1024;

    private static final int MAX_CONNECTION_COUNT = 256;

    private final CloseableHttpClient client = HttpClients.custom()
            .setConnectionManager(PoolingHttpClientConnectionManagerBuilder.create()
                    .useSystemProperties()
                    .setMaxConnTotal(MAX_CONNECTION_COUNT)
                    .setMaxConnPerRoute(MAX_CONNECTION_COUNT)
                    .setDefaultConnectionConfig(ConnectionConfig.custom()
                            .setConnectTimeout(3, TimeUnit.SECONDS)
                            .setSocketTimeout(30, TimeUnit.SECONDS)
                            .build())
                    .build())
            .setDefaultRequestConfig(
                    RequestConfig.custom().setProtocolUpgradeEnabled(false).build())
            .useSystemProperties()
            .evictIdleConnections(TimeValue.ofMinutes(1))
            .disableAutomaticRetries()
            .disableRedirectHandling()
            .disableContentCompression()
            .disableCookieManagement()
            .disableConnectionState()
            .build();

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest sdkRequest) {
        HttpUriRequestBase request = convertRequest(sdkRequest);
        return new ExecutableHttpRequest() {
            @Override
            public HttpExecuteResponse call() throws IOException {
                return convertResponse(client.executeOpen(null, request, null), request);
            }

            @Override
            public void abort() {
                request.abort();
            }
        };
    }

    @Override
    public void close() {
        client.close(CloseMode.IMMEDIATE);
    }

    private static HttpUriRequestBase convertRequest(HttpExecuteRequest sdkRequest) {
        SdkHttpRequest head = sdkRequest.httpRequest();
        HttpUriRequestBase request = new HttpUriRequestBase(head.method().name(), head.getUri());
        head.forEachHeader((name, values) -> values.forEach(value -> request.addHeader(name, value)));
        request.removeHeaders(HttpHeaders.CONTENT_LENGTH);
        request.removeHeaders(HttpHeaders.EXPECT);
        long length = head.firstMatchingHeader(HttpHeaders.CONTENT_LENGTH)
                .map(Long::parseLong)
                .orElse(-1L);
        sdkRequest
                .contentStreamProvider()
                .ifPresent(body ->
                        request.setEntity(new EntityTemplate(length, null, null, output -> writeBody(body, output))));
        return request;
    }

    private static void writeBody(ContentStreamProvider body, OutputStream output) throws IOException {
        try (InputStream input = body.newStream()) {
            byte[] buffer = new byte[WRITE_SIZE];
            int length = 0;
            int count;
            while ((count = input.read(buffer, length, buffer.length - length)) >= 0) {
                length += count;
                if (length >= MIN_WRITE_SIZE) {
                    output.write(buffer, 0, length);
                    length = 0;
                }
            }
            output.write(buffer, 0, length);
        }
    }

    private static HttpExecuteResponse convertResponse(ClassicHttpResponse response, HttpUriRequestBase request)
            throws IOException {
        SdkHttpResponse.Builder head =
                SdkHttpResponse.builder().statusCode(response.getCode()).statusText(response.getReasonPhrase());
        for (Header header : response.getHeaders()) {
            head.appendHeader(header.getName(), header.getValue());
        }
        HttpExecuteResponse.Builder result = HttpExecuteResponse.builder().response(head.build());
        if (response.getEntity() != null) {
            result.responseBody(AbortableInputStream.create(response.getEntity().getContent(), request::abort));
        }
        return result.build();
    }
}
