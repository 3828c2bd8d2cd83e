package io.schemafence.store.s3;

import com.google.common.base.Strings;
import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.failsafe.function.CheckedSupplier;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import io.schemafence.store.UnknownOutcomeException;
import io.schemafence.store.UploadLimiter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.ObjectStorageClass;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A store under a prefix of an S3 bucket. It never starts a multipart upload. */
public final class S3ObjectStore implements ObjectStore {
    private static final int MAX_KEYS_PER_DELETE = 1_000;
    private static final Set<ObjectStorageClass> ARCHIVE_CLASSES =
            EnumSet.of(ObjectStorageClass.GLACIER, ObjectStorageClass.DEEP_ARCHIVE);

    private final UploadLimiter uploadLimiter = new UploadLimiter(Ticker.systemTicker());
    private final ArchiveTiers archiveTiers = new ArchiveTiers();
    private final AtomicLong deletedKeyCount = new AtomicLong();
    private final HeartbeatVersions heartbeatVersions = new HeartbeatVersions();
    private final S3Client client;
    private final S3Settings settings;
    private final String bucket;
    private final String rootPrefix;

    /** Creates a store for {@code s3://bucket/prefix} without sending a request. */
    public S3ObjectStore(URI uri, S3Settings settings) {
        this.client = S3Clients.createClient(settings);
        this.settings = settings;
        this.bucket = uri.getAuthority();
        this.rootPrefix = (uri.getPath() + "/").replaceAll("/+", "/").substring(1);
    }

    @Override
    public void put(String key, ObjectContent content) {
        PutObjectRequest request = PutRequests.createRequest(bucket, resolveKey(key), key, content, settings)
                .build();
        try {
            putOnce(key, request, content);
        } catch (UnknownOutcomeException e) {
            throw S3Errors.isDriveFull(e)
                    ? new StoreException(
                            StoreErrorKind.FULL,
                            StoreException.FULL_STORE_MESSAGE,
                            Objects.requireNonNull(e.getCause()))
                    : e;
        }
    }

    private void putOnce(String key, PutObjectRequest request, ObjectContent content) {
        try {
            heartbeatVersions.recordWrite(
                    key, request, sendPut(request, content).versionId());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw createException("write", key, e);
        } catch (SdkException | UncheckedIOException e) {
            StoreException failure = S3Retries.findStoreException(e).orElseGet(() -> createException("write", key, e));
            throw S3Errors.isRejection(e) ? failure : new UnknownOutcomeException(key, failure);
        }
    }

    @Override
    public String retryWrite(Supplier<String> attempt) {
        return S3Retries.executeWrite(attempt);
    }

    @Override
    public boolean createIfAbsent(String key, byte[] bytes) {
        ObjectContent content = ObjectContent.of(bytes);
        PutObjectRequest request = PutRequests.createRequest(bucket, resolveKey(key), key, content, settings)
                .ifNoneMatch("*")
                .build();
        AtomicBoolean mayBeWritten = new AtomicBoolean();
        if (writeConditionally(key, request, content, mayBeWritten)) {
            return true;
        }
        // A retry can get 412 because of its own first attempt.
        try {
            ResponseBytes<GetObjectResponse> stored =
                    findResponse(key).orElseThrow(() -> new ObjectNotFoundException(key));
            boolean hasOwnContent = Arrays.equals(stored.asByteArrayUnsafe(), bytes);
            if (hasOwnContent && mayBeWritten.get()) {
                // An aborted write can be readable without being durable. This request is never repeated, so no
                // aborted one follows an acknowledged one: see journal/unacknowledged-catalog-record.md.
                putOnce(
                        key,
                        request.toBuilder()
                                .ifNoneMatch(null)
                                .ifMatch(stored.response().eTag())
                                .build(),
                        content);
            }
            return hasOwnContent;
        } catch (StoreException e) {
            throw e instanceof UnknownOutcomeException ? e : new UnknownOutcomeException(key, e);
        }
    }

    @Override
    public Optional<byte[]> find(String key) {
        return findResponse(key).map(ResponseBytes::asByteArrayUnsafe);
    }

    private Optional<ResponseBytes<GetObjectResponse>> findResponse(String key) {
        return execute("read", key, () -> {
            try (ResponseInputStream<GetObjectResponse> input =
                    client.getObject(request -> request.bucket(bucket).key(resolveKey(key)))) {
                byte[] bytes = input.readAllBytes();
                checkETag(input.response().eTag());
                if (bytes.length == 0 && input.response().contentLength() == null) {
                    throw new IOException("The response has neither a body nor a Content-Length");
                }
                return Optional.of(ResponseBytes.fromByteArrayUnsafe(input.response(), bytes));
            } catch (NoSuchKeyException e) {
                return Optional.empty();
            }
        });
    }

    /** A proxy's own page can have status 200, and would pass for a corrupt object. */
    private static void checkETag(@Nullable String eTag) throws IOException {
        if (eTag == null) {
            throw new IOException("The response has no ETag, so it does not describe an object");
        }
    }

    @Override
    public InputStream openRange(String key, long offset, long length) {
        long lastOffset = offset + Math.min(length, MAX_OBJECT_SIZE * 2) - 1;
        return new ResumingInputStream(readCount -> openResponse(key, offset + readCount, lastOffset));
    }

    @Override
    public OptionalLong findSize(String key) {
        return execute("read the size of", key, () -> {
            try {
                HeadObjectResponse response =
                        client.headObject(request -> request.bucket(bucket).key(resolveKey(key)));
                checkETag(response.eTag());
                return OptionalLong.of(response.contentLength());
            } catch (NoSuchKeyException e) {
                return OptionalLong.empty();
            }
        });
    }

    /** Returns whether the current version of {@code key} is a delete marker. It needs no permission to list versions. */
    public boolean hasDeleteMarker(String key) {
        return execute("look for a delete marker of", key, () -> {
            try {
                client.headObject(request -> request.bucket(bucket).key(resolveKey(key)));
                return false;
            } catch (NoSuchKeyException e) {
                return e.awsErrorDetails()
                        .sdkHttpResponse()
                        .firstMatchingHeader("x-amz-delete-marker")
                        .filter(Boolean::parseBoolean)
                        .isPresent();
            }
        });
    }

    @Override
    public Stream<StoredObject> list(String prefix) {
        return listAfter(prefix, null);
    }

    @Override
    public List<Supplier<Stream<StoredObject>>> splitListing(String prefix, List<String> boundaryKeys) {
        List<Supplier<Stream<StoredObject>>> parts = new ArrayList<>();
        for (int index = 0; index <= boundaryKeys.size(); index++) {
            String previousKey = index == 0 ? null : boundaryKeys.get(index - 1);
            String lastKey = index == boundaryKeys.size() ? null : boundaryKeys.get(index);
            parts.add(() -> listAfter(prefix, previousKey)
                    .takeWhile(object -> lastKey == null || object.key().compareTo(lastKey) <= 0));
        }
        return parts;
    }

    private Stream<StoredObject> listAfter(String prefix, @Nullable String previousKey) {
        return listPages(prefix, null, previousKey)
                .flatMap(page -> page.contents().stream())
                .map(object -> new StoredObject(
                        object.key().substring(rootPrefix.length()),
                        object.size(),
                        Objects.requireNonNullElse(object.lastModified(), Instant.EPOCH),
                        ARCHIVE_CLASSES.contains(object.storageClass()),
                        archiveTiers.mayBeArchived(object)))
                .filter(object -> ObjectKeys.isValidKey(object.key()));
    }

    @Override
    public List<String> listDirectories(String prefix) {
        return listPages(prefix, "/", null)
                .flatMap(page -> page.commonPrefixes().stream())
                .map(directory -> directory
                        .prefix()
                        .substring(rootPrefix.length() + prefix.length())
                        .replace("/", ""))
                .filter(ObjectKeys::isValidKey)
                .distinct()
                .toList();
    }

    @Override
    public void delete(Collection<String> keys) {
        List<String> ordinaryKeys = keys.stream()
                .filter(key -> !heartbeatVersions.tryDeleteVersion(client, key))
                .toList();
        for (List<String> batch : Iterables.partition(ordinaryKeys, MAX_KEYS_PER_DELETE)) {
            Set<String> remainingKeys =
                    batch.stream().map(this::resolveKey).collect(Collectors.toCollection(TreeSet::new));
            boolean isDeleted;
            do {
                isDeleted = tryDeleteBatch(batch.get(0), remainingKeys);
            } while (!isDeleted);
        }
    }

    @Override
    public void abortIncompleteUploads(String prefix) {
        // Every object is one PUT, and the server discards an interrupted PUT.
    }

    @Override
    public void close() {
        client.close();
    }

    /** Returns false if the request's precondition failed. Sets {@code mayBeWritten} if an attempt may have taken effect. */
    private boolean writeConditionally(
            String key, PutObjectRequest request, ObjectContent content, AtomicBoolean mayBeWritten) {
        try {
            return execute("write", key, () -> {
                boolean wasUnknown = mayBeWritten.getAndSet(true);
                try {
                    sendPut(request, content);
                    return true;
                } catch (RuntimeException e) {
                    mayBeWritten.set(wasUnknown || !S3Errors.isRejection(e));
                    if (e instanceof S3Exception response && response.statusCode() == 412) {
                        return false;
                    }
                    throw e;
                }
            });
        } catch (StoreException e) {
            throw mayBeWritten.get() ? new UnknownOutcomeException(key, e) : e;
        }
    }

    /** Sends one request within the concurrency limit. */
    @CanIgnoreReturnValue
    private PutObjectResponse sendPut(PutObjectRequest request, ObjectContent content) throws InterruptedException {
        RequestBody body =
                RequestBody.fromContentProvider(content::openStream, content.getLength(), "application/octet-stream");
        UploadLimiter.Permit permit = uploadLimiter.acquirePermit(content.getLength());
        UploadLimiter.Outcome outcome = UploadLimiter.Outcome.ABORTED;
        try {
            PutObjectResponse response = client.putObject(request, body);
            if (response.eTag() == null) {
                // A proxy's own page can have status 200. The IOException makes the failure retryable.
                String message = "The response to a PUT has no ETag, so it does not confirm the write";
                throw SdkException.create(message, new IOException(message));
            }
            outcome = UploadLimiter.Outcome.STORED;
            return response;
        } catch (SdkException e) {
            if (S3Retries.shouldRetry(e)) {
                outcome = UploadLimiter.Outcome.OVERLOADED;
            }
            throw e;
        } finally {
            uploadLimiter.releasePermit(permit, outcome);
        }
    }

    private Optional<RangeResponse> openResponse(String key, long firstOffset, long lastOffset) {
        if (firstOffset > lastOffset) {
            return Optional.empty();
        }
        return execute("read", key, () -> {
            try {
                ResponseInputStream<GetObjectResponse> response = client.getObject(request ->
                        request.bucket(bucket).key(resolveKey(key)).range("bytes=" + firstOffset + "-" + lastOffset));
                archiveTiers.recordRead(resolveKey(key));
                return Optional.of(RangeResponse.validateResponse(response, firstOffset, lastOffset));
            } catch (NoSuchKeyException e) {
                throw new ObjectNotFoundException(key);
            } catch (S3Exception e) {
                if (e.statusCode() == 416) {
                    checkOffsetIsBeyondEnd(key, firstOffset);
                    return Optional.empty();
                }
                throw e;
            }
        });
    }

    /** A short object counts as damage, so its size must confirm a response with status 416. */
    private void checkOffsetIsBeyondEnd(String key, long offset) throws IOException {
        long size = findSize(key).orElseThrow(() -> new ObjectNotFoundException(key));
        if (offset < size) {
            throw new IOException("The response for offset " + offset + " of " + size + " bytes has status 416");
        }
    }

    private Stream<ListObjectsV2Response> listPages(
            String prefix, @Nullable String delimiter, @Nullable String previousKey) {
        return Stream.iterate(
                        Optional.of(listPage(prefix, delimiter, previousKey, null)),
                        Optional::isPresent,
                        previous -> previous.filter(page -> hasNextPage(prefix, page))
                                .map(page -> listPage(prefix, delimiter, previousKey, page.nextContinuationToken())))
                .map(Optional::orElseThrow);
    }

    private static boolean hasNextPage(String prefix, ListObjectsV2Response page) {
        boolean hasToken = !Strings.isNullOrEmpty(page.nextContinuationToken());
        boolean isTruncated = Objects.requireNonNullElse(page.isTruncated(), hasToken);
        if (isTruncated && !hasToken) {
            throw new StoreException(
                    StoreErrorKind.MISCONFIGURED,
                    "The server truncated the listing of " + prefix
                            + " without a continuation token; it must support ListObjectsV2");
        }
        return isTruncated;
    }

    private ListObjectsV2Response listPage(
            String prefix,
            @Nullable String delimiter,
            @Nullable String previousKey,
            @Nullable String continuationToken) {
        return execute(
                "list",
                prefix,
                () -> checkListingPage(client.listObjectsV2(request -> request.bucket(bucket)
                        .prefix(rootPrefix + ObjectKeys.checkPrefix(prefix))
                        .delimiter(delimiter)
                        .startAfter(previousKey == null || continuationToken != null ? null : resolveKey(previousKey))
                        .continuationToken(continuationToken))));
    }

    /** The SDK parses an empty body, or a document of another type, as a listing without objects. */
    private static ListObjectsV2Response checkListingPage(ListObjectsV2Response page) throws IOException {
        if (page.name() == null
                && page.isTruncated() == null
                && page.keyCount() == null
                && page.contents().isEmpty()
                && page.commonPrefixes().isEmpty()) {
            throw new IOException("The response has status 200, but its body is not a listing");
        }
        return page;
    }

    /** Returns false if every attempt was throttled, but the server has accepted other deletions of this store meanwhile. */
    private boolean tryDeleteBatch(String firstKey, Set<String> remainingKeys) {
        long previousCount = deletedKeyCount.get();
        try {
            return execute("delete", firstKey, () -> deleteBatch(remainingKeys));
        } catch (StoreException e) {
            if (e.getKind() != StoreErrorKind.THROTTLED || deletedKeyCount.get() == previousCount) {
                throw e;
            }
            return false;
        }
    }

    /** A response with status 200 reports errors per key. The keys that failed stay in {@code remainingKeys}. */
    private boolean deleteBatch(Set<String> remainingKeys) {
        List<ObjectIdentifier> objects = remainingKeys.stream()
                .map(key -> ObjectIdentifier.builder().key(key).build())
                .toList();
        List<S3Error> errors = client
                .deleteObjects(request -> request.bucket(bucket)
                        .delete(delete -> delete.objects(objects).quiet(true)))
                .errors()
                .stream()
                .filter(error -> !"NoSuchKey".equals(error.code()))
                .toList();
        deletedKeyCount.addAndGet(objects.size() - errors.size());
        if (errors.isEmpty()) {
            return true;
        }
        remainingKeys.retainAll(errors.stream().map(S3Error::key).collect(Collectors.toSet()));
        S3Error decisiveError = errors.stream()
                .filter(error -> S3Errors.classifyErrorCode(String.valueOf(error.code()))
                        .filter(StoreErrorKind::isRetryable)
                        .isEmpty())
                .findFirst()
                .orElse(errors.get(0));
        throw S3Exception.builder()
                .statusCode(200)
                .awsErrorDetails(AwsErrorDetails.builder()
                        .serviceName("S3")
                        .errorCode(decisiveError.code())
                        .errorMessage(errors.size() + " of " + objects.size() + " deletions failed, one with "
                                + decisiveError)
                        .build())
                .build();
    }

    private <T> T execute(String verb, String key, CheckedSupplier<T> request) {
        return S3Retries.execute(request, cause -> createException(verb, key, cause));
    }

    private StoreException createException(String verb, String key, Throwable cause) {
        // An archived catalog record must not count as lost, or a repair would continue the log without it.
        if (S3Errors.isArchivedObject(cause)
                && (key.startsWith(ObjectKeys.NODES_PREFIX) || key.startsWith(ObjectKeys.BACKUPS_PREFIX))) {
            return ObjectNotFoundException.forArchivedObject(key);
        }
        return S3Errors.createException("Cannot " + verb + " s3://" + bucket + "/" + rootPrefix + key, cause);
    }

    private String resolveKey(String key) {
        return rootPrefix + ObjectKeys.checkKey(key);
    }
}
