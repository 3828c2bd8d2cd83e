package io.schemafence.store.s3;

import static io.schemafence.store.s3.ScriptedS3Server.createResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class S3RangeTest {
    private static final byte[] TOKEN = "own-token".getBytes(StandardCharsets.UTF_8);

    private ScriptedS3Server server;
    private ObjectStore store;

    @BeforeEach
    void startServer() throws IOException {
        server = new ScriptedS3Server();
        store = new S3ObjectStore(
                URI.create("s3://bucket/prefix"),
                new S3Settings(
                        server.getEndpoint(),
                        "us-east-1",
                        new S3Settings.Credentials("key", "secret"),
                        null,
                        null,
                        null,
                        null));
    }

    @AfterEach
    void stopServer() {
        store.close();
        server.close();
    }

    @Test
    void invalidRequestIsRetriedOnlyIfItNamesNoReason() {
        server.addResponses(
                createResponse(400, "<Error><Code>InvalidRequest</Code><Message>Bad Request</Message></Error>"),
                createResponse(200, ""),
                ScriptedS3Server.createError(400, "InvalidRequest"));

        assertThat(store.createIfAbsent("record", TOKEN)).isTrue();
        assertThatThrownBy(() -> store.createIfAbsent("other", TOKEN)).hasMessageContaining("InvalidRequest");
        assertThat(server.getRequests()).hasSize(3);
    }

    @Test
    void responseWithoutAnETagIsNeitherContentNorSize() {
        server.addResponses(ScriptedS3Server.PROXY_PAGE, createResponse(200, "content"));
        assertThat(store.get("record")).asString().isEqualTo("content");

        server.addResponses(
                exchange -> {
                    exchange.getResponseHeaders().remove("ETag");
                    exchange.getResponseHeaders().set("Content-Length", "37");
                    createResponse(200, "").handle(exchange);
                },
                ScriptedS3Server.createError(404, "NoSuchKey"));
        assertThat(store.findSize("record")).isEmpty();
    }

    @Test
    void status416CountsOnlyBeyondTheSizeOfTheObject() {
        HttpHandler sizeResponse = exchange -> {
            exchange.getResponseHeaders().set("Content-Length", "9");
            createResponse(200, "").handle(exchange);
        };
        server.addResponses(createResponse(416, ""), sizeResponse);
        server.addResponses(addContentRange("0-8/9", createResponse(206, "own-token")));
        server.addResponses(createResponse(416, ""), sizeResponse);

        assertThat(store.readRange("object", 0, TOKEN.length)).isEqualTo(TOKEN);
        assertThat(store.readAtMost("object", TOKEN.length, 1)).isEmpty();
    }

    @Test
    void brokenDownloadResumesAtTheNextByte() {
        server.addResponses(
                addContentRange("100-109/200", createResponse(206, "abcd", 10)),
                addContentRange("104-109/200", createResponse(206, "efghij")));
        assertThat(store.readRange("object", 100, 10))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("abcdefghij");
        assertThat(server.getRequests().get(1).headers().getFirst("Range")).isEqualTo("bytes=104-109");
    }

    @Test
    void chunkedRangeResponseIsRead() {
        server.addResponses(addContentRange("100-108/109", exchange -> {
            exchange.sendResponseHeaders(206, 0);
            exchange.getResponseBody().write(TOKEN);
            exchange.close();
        }));

        assertThat(store.readAtMost("object", 100, 50)).isEqualTo(TOKEN);
    }

    @Test
    void completeResponseThatEndsBeforeItsRangeIsResumed() {
        server.addResponses(
                addContentRange("100-108/200", createResponse(206, "own-")),
                addContentRange("104-108/200", createResponse(206, "token")));

        assertThat(store.readRange("object", 100, TOKEN.length)).isEqualTo(TOKEN);
    }

    @Test
    void responseWithAnotherRangeIsRetried() {
        server.addResponses(
                createResponse(200, "the whole object"),
                addContentRange("0-8/200", createResponse(206, "the whole")),
                addContentRange("2-10/200", createResponse(206, "own-token")));

        assertThat(store.readRange("object", 2, TOKEN.length)).isEqualTo(TOKEN);
    }

    @Test
    void emptyRangeResponsesAreAnOutageAndNoDamage() {
        HttpHandler emptyResponse = addContentRange("0-8/200", createResponse(206, ""));
        server.addResponses(emptyResponse, emptyResponse, emptyResponse, emptyResponse);

        assertThatThrownBy(() -> store.readRange("object", 0, TOKEN.length)).matches(StoreException::isRetryable);
    }

    private static HttpHandler addContentRange(String range, HttpHandler response) {
        return exchange -> {
            exchange.getResponseHeaders().set("Content-Range", "bytes " + range);
            response.handle(exchange);
        };
    }
}
