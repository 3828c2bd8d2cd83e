package io.schemafence.store.s3;

import static io.schemafence.store.s3.ScriptedS3Server.createError;
import static io.schemafence.store.s3.ScriptedS3Server.createResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.Heartbeats;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.store.HedgingObjectStore;
import io.schemafence.store.MeteredObjectStore;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.ObservedContent;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import io.schemafence.store.UnknownOutcomeException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class S3FailureTest {
    private static final byte[] TOKEN = "own-token".getBytes(StandardCharsets.UTF_8);
    private static final String EMPTY_LISTING = "<ListBucketResult><KeyCount>0</KeyCount></ListBucketResult>";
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
                        "kms-key",
                        null));
    }

    @AfterEach
    void stopServer() {
        store.close();
        server.close();
    }

    @Test
    void putResponseWithoutAnETagConfirmsNoWrite() {
        server.addResponses(ScriptedS3Server.PROXY_PAGE, ScriptedS3Server.PROXY_PAGE, createResponse(200, ""));
        assertThatThrownBy(() -> store.put("pack", TOKEN)).isInstanceOf(UnknownOutcomeException.class);
        assertThat(store.createIfAbsent("record", TOKEN)).isTrue();
        assertThat(server.getRequests()).hasSize(3);
    }

    @Test
    void objectOfOwnUnacknowledgedAttemptIsWrittenAgain() {
        addResponsesOfUnacknowledgedWrite();
        server.addResponses(createResponse(200, ""));
        assertThat(store.createIfAbsent("record", TOKEN)).isTrue();
        assertThat(server.getRequests())
                .extracting(ScriptedS3Server.Request::method)
                .containsExactly("PUT", "PUT", "GET", "PUT");
        Headers headers = server.getRequests().get(3).headers();
        assertThat(headers.getFirst("If-Match")).isEqualTo("own-etag");
        assertThat(headers.getFirst("If-None-Match")).isNull();
    }

    @Test
    void conditionalWriteThatIsNeverAcknowledgedHasAnUnknownOutcome() {
        addResponsesOfUnacknowledgedWrite();
        server.addResponses(LOST_REPLY, createResponse(200, ""));

        assertThatThrownBy(() -> store.createIfAbsent("record", TOKEN)).isInstanceOf(UnknownOutcomeException.class);
        assertThat(server.getRequests()).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "<html><body>Maintenance</body></html>"})
    void successfulResponseThatIsNotAListingIsRetried(String body) {
        server.addResponses(
                createResponse(200, body),
                createResponse(
                        200,
                        "<ListBucketResult><Contents><Key>prefix/nodes/a</Key><Size>1</Size></Contents></ListBucketResult>"));

        assertThat(store.list("nodes/")).extracting(StoredObject::key).containsExactly("nodes/a");
    }

    @Test
    void emptyBodyWithoutALengthIsNotTakenForAnEmptyObject() {
        HttpHandler emptyChunkedResponse = exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.close();
        };
        server.addResponses(emptyChunkedResponse, createResponse(200, "own-token"));

        assertThat(store.get("record")).isEqualTo(TOKEN);
    }

    @Test
    void oldIntelligentTieringObjectIsAvailableOnlyAfterASuccessfulRead() {
        HttpHandler oldObject = createTieredListing(Instant.now().minus(Duration.ofDays(90)));
        server.addResponses(createTieredListing(Instant.now()));
        server.addResponses(oldObject, createError(403, "InvalidObjectState"));
        server.addResponses(oldObject, exchange -> {
            exchange.getResponseHeaders().set("Content-Range", "bytes 0-0/200000");
            createResponse(206, "a").handle(exchange);
        });
        server.addResponses(oldObject);

        for (boolean expectedAvailable : List.of(true, false, true, true)) {
            assertThat(store.list("nodes/").map(object -> object.isAvailableIn(store)))
                    .containsExactly(expectedAvailable);
        }
        assertThat(server.getRequests()).hasSize(6);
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
    void throttledWriteIsRepeatedWithTheSameBytesUnderNewKeys() {
        server.addResponses(
                createError(503, "SlowDown"),
                createError(503, "SlowDown"),
                createError(500, "InternalError"),
                createResponse(200, ""));
        String key = writeObject(store, ObjectContent.of(TOKEN));
        assertThat(server.getRequests())
                .hasSize(4)
                .allMatch(request -> request.body().contains("own-token"))
                .extracting(ScriptedS3Server.Request::path)
                .doesNotHaveDuplicates()
                .endsWith("/bucket/prefix/" + key);
    }

    @Test
    void writeWithALostReplyIsNotSentAgain() {
        server.addResponses(LOST_REPLY, createResponse(200, ""));
        assertThatThrownBy(() -> store.put("object", TOKEN)).isInstanceOf(UnknownOutcomeException.class);
        assertThat(server.getRequests()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"lost", "stalled", "throttled"})
    void manifestAndCopyTakeNewKeysIfOneIsNotAcknowledged(String fault) {
        // Only the stall advances this ticker, so a slow machine causes no unscripted hedge.
        AtomicLong nanos = new AtomicLong();
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return nanos.get();
            }
        };
        HttpHandler success = createResponse(200, "");
        HttpHandler failure = switch (fault) {
            case "lost" -> LOST_REPLY;
            case "stalled" -> exchange -> nanos.set(60_000_000_000L);
            default -> createError(503, "SlowDown");
        };
        server.addResponses(success, failure, success, success);
        try (ObjectStore hedging = new HedgingObjectStore(store, ticker)) {
            RootManifest manifest = RootManifest.newBuilder()
                    .setBackupId(BackupId.generate().value())
                    .build();
            String path =
                    "/bucket/prefix/" + RootManifests.write(hedging, manifest).getKey();
            assertThat(server.getRequests())
                    .extracting(ScriptedS3Server.Request::path)
                    .doesNotHaveDuplicates()
                    .endsWith(path + ".copy", path);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 20, 35})
    void responseThatIsCutOffIsRetried(int receivedLength) {
        addTruncatedAndCompleteResponse(
                200,
                "<ListBucketResult><Contents><Key>prefix/nodes/a</Key><Size>1</Size></Contents></ListBucketResult>",
                receivedLength);
        assertThat(store.list("nodes/")).extracting(StoredObject::key).containsExactly("nodes/a");
        addTruncatedAndCompleteResponse(
                200, "<DeleteResult><Deleted><Key>prefix/nodes/a</Key></Deleted></DeleteResult>", receivedLength);
        store.delete(List.of("nodes/a"));
        assertThat(server.getRequests()).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 20, 35})
    void errorResponseThatIsCutOffIsRetried(int receivedLength) {
        addTruncatedAndCompleteResponse(404, "<Error><Code>NoSuchKey</Code></Error>", receivedLength);
        assertThat(store.find("object")).isEmpty();
        assertThat(server.getRequests()).hasSize(2);
    }

    @Test
    void incompleteListingInACompleteHttpResponseIsRetried() {
        server.addResponses(createResponse(200, "<ListBucketResult><Cont"), createResponse(200, EMPTY_LISTING));
        assertThat(store.listDirectories("nodes/")).isEmpty();
        assertThat(server.getRequests()).hasSize(2);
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

    @ParameterizedTest
    @ValueSource(strings = {"SlowDown", "InternalError"})
    void deleteErrorIsRetriedWhenItIsTheResponsesRootElement(String code) {
        server.addResponses(createError(200, code), createDeleteError(code), createResponse(200, "<DeleteResult/>"));

        store.delete(List.of("first", "second"));

        assertThat(server.getRequests()).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({
        "403, AccessDenied, DENIED",
        "507, XMinioStorageFull, FULL",
        "403, QuotaExceeded, FULL",
        "404, NoSuchBucket, MISCONFIGURED",
        "501, NotImplemented, MISCONFIGURED",
        "400, InvalidArgument, INVALID"
    })
    void permanentFailureHasItsKindAndIsNotRetried(int statusCode, String code, StoreErrorKind expectedKind) {
        server.addResponses(createError(statusCode, code));

        assertThatThrownBy(() -> writeObject(store, ObjectContent.of(TOKEN)))
                .hasMessageContaining(code)
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.getKind()).isEqualTo(expectedKind));
        assertThat(server.getRequests()).hasSize(1);
    }

    @Test
    void refusalBeforeTheBodyOfALargeWriteIsReported() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"));
                ObjectStore refused = new S3ObjectStore(
                        URI.create("s3://bucket/prefix"),
                        S3Settings.forEndpoint(
                                URI.create("http://127.0.0.1:" + listener.getLocalPort()), "key", "secret"))) {
            CompletableFuture<Void> refusal = CompletableFuture.runAsync(() -> refuseAfterHeaders(listener));

            assertThatThrownBy(() -> ObjectWrites.writeObject(
                            refused, "pack", ObjectKeys::createToken, ObjectContent.of(new byte[16 << 20])))
                    .isExactlyInstanceOf(StoreException.class)
                    .hasMessageContaining("AccessDenied");
            refusal.get();
        }
    }

    @Test
    void contentIsReadOnceAndItsFailureIsNotRetried() {
        server.addResponses(createResponse(200, ""));
        ObjectContent content = ObjectContent.of(new byte[2 << 20]);
        AtomicLong readBytes = new AtomicLong();
        writeObject(store, new ObservedContent(content, readBytes::addAndGet));
        assertThat(readBytes).hasValue(content.getLength());

        AtomicLong failureCount = new AtomicLong();
        StoreException failure = new StoreException(StoreErrorKind.LOCAL_IO, "Cannot read Data.db", new IOException());
        assertThatThrownBy(() -> writeObject(store, new ObservedContent(content, byteCount -> {
                    if (byteCount > 0) {
                        failureCount.incrementAndGet();
                        throw failure;
                    }
                })))
                .isSameAs(failure);
        assertThat(failureCount).hasValue(1);
    }

    @Test
    void truncatedListingWithoutATokenIsAnError() {
        server.addResponses(
                createResponse(200, EMPTY_LISTING),
                createResponse(200, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"));
        assertThat(store.list("nodes/")).isEmpty();
        assertThatThrownBy(() -> store.list("nodes/").toList()).hasMessageContaining("without a continuation token");
    }

    @Test
    void throttledDeletionContinuesWhileTheServerDeletesKeys() {
        server.addResponses(createDeleteError("SlowDown"));
        server.addResponses(
                Collections.nCopies(12, createError(503, "SlowDown")).toArray(HttpHandler[]::new));
        server.addResponses(createResponse(200, "<DeleteResult/>"));

        store.delete(List.of("first", "second"));

        assertThat(server.getRequests()).hasSize(14);
    }

    @Test
    void heartbeatIsDeletedByItsVersionUntilThatIsDenied() {
        HttpHandler versionedWrite = exchange -> {
            exchange.getResponseHeaders().set("x-amz-version-id", "v1");
            createResponse(200, "").handle(exchange);
        };
        List<String> queries = new CopyOnWriteArrayList<>();
        HttpHandler ordinaryDeletion = createResponse(200, "<DeleteResult/>");
        server.addResponses(versionedWrite, versionedWrite, exchange -> {
            queries.add(exchange.getRequestURI().getQuery());
            createResponse(204, "").handle(exchange);
        });
        server.addResponses(
                versionedWrite, createError(403, "AccessDenied"), ordinaryDeletion, versionedWrite, ordinaryDeletion);
        Heartbeats heartbeats = new Heartbeats(store);

        for (int index = 0; index < 4; index++) {
            heartbeats.sendHeartbeat("manager");
        }

        assertThat(queries).containsExactly("versionId=v1");
        assertThat(server.getRequests())
                .extracting(ScriptedS3Server.Request::method)
                .containsExactly("PUT", "PUT", "DELETE", "PUT", "DELETE", "POST", "PUT", "POST");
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

    @ParameterizedTest
    @CsvSource({
        "GLACIER, true",
        "DEEP_ARCHIVE, true",
        "GLACIER_IR, false",
        "STANDARD, false",
        "COLDLINE, false",
        "'', false"
    })
    void listingReportsArchiveStorageClasses(String storageClass, boolean expectedArchived) {
        String element = storageClass.isEmpty() ? "" : "<StorageClass>" + storageClass + "</StorageClass>";
        server.addResponses(createResponse(
                200,
                "<ListBucketResult><Contents><Key>prefix/nodes/pack</Key><Size>1</Size>" + element
                        + "</Contents></ListBucketResult>"));

        assertThat(store.list("nodes/")).map(StoredObject::archived).containsExactly(expectedArchived);
    }

    @Test
    void archivedObjectIsDamageUnlessItBelongsToTheCatalog() {
        HttpHandler archived = createError(403, "InvalidObjectState");
        server.addResponses(archived, archived, archived);

        assertThatThrownBy(() -> store.readRange("nodes/pack", 0, 1))
                .isInstanceOf(ObjectNotFoundException.class)
                .hasMessageContainingAll("nodes/pack", "archive storage class");
        assertThatThrownBy(() -> store.find("backups/schema")).isInstanceOf(ObjectNotFoundException.class);
        assertThatThrownBy(() -> store.find("catalog/record"))
                .isExactlyInstanceOf(StoreException.class)
                .hasMessageContaining("InvalidObjectState");
    }

    @CanIgnoreReturnValue
    private static String writeObject(ObjectStore target, ObjectContent content) {
        return ObjectWrites.writeObject(target, ObjectKeys::createToken, content);
    }

    private void addTruncatedAndCompleteResponse(int statusCode, String body, int receivedLength) {
        server.addResponses(
                createResponse(statusCode, body.substring(0, receivedLength), body.length()),
                createResponse(statusCode, body));
    }

    /** Answers one request, and closes {@code listener} so that a retry fails. */
    private static void refuseAfterHeaders(ServerSocket listener) {
        try (listener;
                Socket socket = listener.accept()) {
            BufferedReader reader =
                    new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
            assertThat(reader.lines().takeWhile(line -> !line.isEmpty()).toList())
                    .contains("PUT /bucket/prefix/pack HTTP/1.1");
            String body = "<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>";
            socket.getOutputStream()
                    .write(("HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: " + body.length()
                                    + "\r\n\r\n" + body)
                            .getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static HttpHandler createDeleteError(String code) {
        return createResponse(
                200, "<DeleteResult><Error><Key>prefix/second</Key><Code>" + code + "</Code></Error></DeleteResult>");
    }

    private void addResponsesOfUnacknowledgedWrite() {
        server.addResponses(LOST_REPLY, createError(412, "PreconditionFailed"), exchange -> {
            exchange.getResponseHeaders().set("ETag", "own-etag");
            createResponse(200, "own-token").handle(exchange);
        });
    }

    private static HttpHandler createTieredListing(Instant writtenAt) {
        return createResponse(
                200,
                "<ListBucketResult><Contents><Key>prefix/nodes/pack</Key><Size>200000</Size><LastModified>" + writtenAt
                        + "</LastModified><StorageClass>INTELLIGENT_TIERING</StorageClass></Contents></ListBucketResult>");
    }
}
