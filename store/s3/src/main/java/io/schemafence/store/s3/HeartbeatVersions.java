package io.schemafence.store.s3;

import io.schemafence.store.ObjectKeys;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/** Deletes this process's heartbeats by their version IDs, which leaves no delete marker in a versioned bucket. Thread-safe. */
final class HeartbeatVersions {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeartbeatVersions.class);

    private final Map<String, DeleteObjectRequest> deletionsByKey = new ConcurrentHashMap<>();
    private volatile boolean isRefused;

    void recordWrite(String key, PutObjectRequest request, @Nullable String versionId) {
        if (versionId != null && !isRefused && key.startsWith(ObjectKeys.HEARTBEATS_PREFIX)) {
            deletionsByKey.put(
                    key,
                    DeleteObjectRequest.builder()
                            .bucket(request.bucket())
                            .key(request.key())
                            .versionId(versionId)
                            .build());
        }
    }

    /** Returns false if {@code key} still needs an ordinary deletion. */
    boolean tryDeleteVersion(S3Client client, String key) {
        DeleteObjectRequest deletion = deletionsByKey.remove(key);
        if (deletion == null || isRefused) {
            return false;
        }
        try {
            client.deleteObject(deletion);
            return true;
        } catch (SdkException | UncheckedIOException e) {
            if (!S3Errors.classifyFailure(e).isRetryable()) {
                isRefused = true;
                LOGGER.warn(
                        "Cannot delete the version of {}, so heartbeats leave delete markers. Allow s3:DeleteObjectVersion on them: {}",
                        key,
                        e.getMessage());
            }
            return false;
        }
    }
}
