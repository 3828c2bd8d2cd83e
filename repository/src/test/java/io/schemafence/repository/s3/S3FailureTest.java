package io.schemafence.repository.s3;

import static io.schemafence.repository.s3.ScriptedS3Server.createError;
import static io.schemafence.repository.s3.ScriptedS3Server.createResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import io.schemafence.repository.store.HedgingObjectStore;
import io.schemafence.repository.store.MeteredObjectStore;
import io.schemafence.repository.store.ObjectStore;
import io.schemafence.repository.store.S3Settings;
import io.schemafence.repository.store.StoreException;
import io.schemafence.repository.store.UnknownOutcomeException;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class S3FailureTest {
    private static final byte[] TOKEN = "own-token".getBytes(StandardCharsets.UTF_8);
    private static final HttpHandler LOST_REPLY = exchange -> {
        throw new IOException("The server closes the connection");
    };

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
                        "STANDARD_IA",
                        "aws:kms",
                        "kms-key"));
    }

    @AfterEach
    void stopServer() {
        store.close();
        server.close();
    }

    @Test
    void preconditionFailureFromOwnFirstAttemptIsASuccess() {
        server.addResponses(LOST_REPLY, createError(412, "PreconditionFailed"), createResponse(200, "own-token"));
        assertThat(store.createIfAbsent("record", TOKEN)).isTrue();
        assertThat(server.getRequests())
                .extracting(ScriptedS3Server.Request::method)
                .containsExactly("PUT", "PUT", "GET");
    }

    @Test
    void conflictIsRetriedUntilTheWinnerIsKnown() {
        server.addResponses(
                createError(409, "ConditionalRequestConflict"),
                createError(412, "PreconditionFailed"),
                createResponse(200, "other-token"));
        assertThat(store.createIfAbsent("record", TOKEN)).isFalse();
    }

    @Test
    void refusalAfterALostReplyIsAnUnknownOutcome() {
        server.addResponses(createError(403, "AccessDenied"), LOST_REPLY, createError(403, "AccessDenied"));
        assertThatThrownBy(() -> store.createIfAbsent("record", TOKEN))
                .isExactlyInstanceOf(StoreException.class)
                .hasMessageContainingAll("s3://bucket/prefix/record", "AccessDenied");
        assertThatThrownBy(() -> store.createIfAbsent("record", TOKEN)).isInstanceOf(UnknownOutcomeException.class);
        assertThat(server.getRequests())
                .extracting(ScriptedS3Server.Request::method)
                .containsOnly("PUT");
    }

    @Test
    void throttledWriteIsRepeatedWithTheSameBytes() {
        server.addResponses(
                createError(503, "SlowDown"),
                createError(503, "SlowDown"),
                createError(500, "InternalError"),
                createResponse(200, ""));
        store.put("object", TOKEN);
        assertThat(server.getRequests())
                .hasSize(4)
                .allMatch(request -> request.body().contains("own-token"));
    }

    @Test
    void errorsInASuccessfulDeleteResponseAreRetriedOrReported() {
        server.addResponses(
                createDeleteError("InternalError"),
                createResponse(200, "<DeleteResult/>"),
                createDeleteError("AccessDenied"));
        store.delete(List.of("first", "second"));
        assertThat(server.getRequests().get(1).body()).contains("prefix/second").doesNotContain("prefix/first");
        assertThatThrownBy(() -> store.delete(List.of("first", "second")))
                .hasMessageContainingAll("prefix/second", "AccessDenied");
    }

    @Test
    void truncatedListingWithoutATokenIsAnError() {
        server.addResponses(
                createResponse(200, "<ListBucketResult/>"),
                createResponse(200, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"));
        assertThat(store.list("nodes/")).isEmpty();
        assertThatThrownBy(() -> store.list("nodes/").toList()).hasMessageContaining("without a continuation token");
    }

    @Test
    void brokenDownloadResumesAtTheNextByte() {
        server.addResponses(createResponse(206, "abcd", 10), createResponse(206, "efghij"));
        assertThat(store.readRange("object", 100, 10))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("abcdefghij");
        assertThat(server.getRequests().get(1).headers().getFirst("Range")).isEqualTo("bytes=104-109");
    }

    @Test
    void missingBucketAndDeniedAccessAreNotTakenForAMissingObject() {
        server.addResponses(
                createError(404, "NoSuchBucket"), createError(403, "AccessDenied"), createError(404, "NoSuchKey"));
        assertThatThrownBy(() -> store.find("object")).hasMessageContaining("NoSuchBucket");
        assertThatThrownBy(() -> store.find("object")).hasMessageContaining("AccessDenied");
        assertThat(store.find("object")).isEmpty();
    }

    @Test
    void stalledRequestIsHedged() {
        server.addResponses(exchange -> {}, createResponse(200, "answer"));
        MeteredObjectStore metered = new MeteredObjectStore(store);
        try (ObjectStore hedging = new HedgingObjectStore(metered)) {
            assertThat(hedging.get("object")).asString(StandardCharsets.UTF_8).isEqualTo("answer");
        }
        // A retry after the socket timeout would count as one request.
        assertThat(metered.getRequestCount()).isEqualTo(2);
    }

    @Test
    void storageClassAppliesToLargeDataObjectsAndServerSideEncryptionToAll() {
        server.addResponses(createResponse(200, ""), createResponse(200, ""));
        store.put("nodes/host/backup/pack", new byte[200_000]);
        store.put("catalog/checkpoint", new byte[200_000]);
        List<Headers> headers = server.getRequests().stream()
                .map(ScriptedS3Server.Request::headers)
                .toList();
        assertThat(headers)
                .extracting(header -> header.getFirst("x-amz-storage-class"))
                .containsExactly("STANDARD_IA", null);
        assertThat(headers)
                .extracting(header -> header.getFirst("x-amz-server-side-encryption-aws-kms-key-id"))
                .containsOnly("kms-key");
        assertThat(headers).allMatch(header -> header.containsKey("x-amz-checksum-crc32c"));
    }

    private static HttpHandler createDeleteError(String code) {
        return createResponse(
                200, "<DeleteResult><Error><Key>prefix/second</Key><Code>" + code + "</Code></Error></DeleteResult>");
    }
}
