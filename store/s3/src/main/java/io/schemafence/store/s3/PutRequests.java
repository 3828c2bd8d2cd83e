package io.schemafence.store.s3;

import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/** Derives the headers and the timeout of a PUT. */
final class PutRequests {
    /** The infrequent-access classes bill a smaller object as if it had this size. */
    private static final int MIN_STORAGE_CLASS_SIZE = 128 * 1024;

    /** A socket write has no timeout, so a whole attempt has one, which allows for this rate. */
    private static final int MIN_BYTES_PER_SECOND = 64 * 1024;

    private PutRequests() {}

    static PutObjectRequest.Builder createRequest(
            String bucket, String bucketKey, String key, ObjectContent content, S3Settings settings) {
        PutObjectRequest.Builder request = PutObjectRequest.builder()
                .bucket(bucket)
                .key(bucketKey)
                .serverSideEncryption(settings.serverSideEncryption())
                .ssekmsKeyId(settings.kmsKeyId())
                .overrideConfiguration(configuration -> configuration.apiCallAttemptTimeout(
                        Duration.ofSeconds(30 + content.getLength() / MIN_BYTES_PER_SECOND)));
        if (key.startsWith(ObjectKeys.NODES_PREFIX) && content.getLength() >= MIN_STORAGE_CLASS_SIZE) {
            request.storageClass(settings.storageClass());
        }
        // Without a precomputed header, the SDK computes the checksum while it streams, and sends it as a trailer.
        content.findBuffers()
                .ifPresentOrElse(
                        buffers -> request.checksumCRC32C(computeCrc32c(buffers)),
                        () -> request.checksumAlgorithm(ChecksumAlgorithm.CRC32_C));
        return request;
    }

    private static String computeCrc32c(List<ByteBuffer> buffers) {
        CRC32C checksum = new CRC32C();
        buffers.forEach(checksum::update);

        return Base64.getEncoder()
                .encodeToString(ByteBuffer.allocate(Integer.BYTES)
                        .putInt((int) checksum.getValue())
                        .array());
    }
}
