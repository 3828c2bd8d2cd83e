package io.schemafence.store.s3;

import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ConcurrentMap;
import software.amazon.awssdk.services.s3.model.ObjectStorageClass;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Tells which objects of the class {@code INTELLIGENT_TIERING} may be in an archive tier, which a listing does not show.
 * S3 archives one no sooner than 90 days after its last write or read. Thread-safe.
 */
final class ArchiveTiers {
    /** An object that was written or read within this time stays readable for 30 more days. */
    private static final Duration MAX_IDLE_TIME = Duration.ofDays(60);

    /** For each old object that was listed, whether it was read since. An eviction costs one more read. */
    private final ConcurrentMap<String, Boolean> isReadByKey = CacheBuilder.newBuilder()
            .expireAfterWrite(MAX_IDLE_TIME)
            .maximumSize(65_536)
            .<String, Boolean>build()
            .asMap();

    boolean mayBeArchived(S3Object object) {
        return object.storageClass() == ObjectStorageClass.INTELLIGENT_TIERING
                && (object.lastModified() == null
                        || object.lastModified().isBefore(Instant.now().minus(MAX_IDLE_TIME)))
                && !isReadByKey.computeIfAbsent(object.key(), key -> false);
    }

    void recordRead(String bucketKey) {
        isReadByKey.replace(bucketKey, true);
    }
}
