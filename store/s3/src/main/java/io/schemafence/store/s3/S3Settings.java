package io.schemafence.store.s3;

import io.schemafence.protocol.input.InvalidInputException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to reach an S3 server. A null component selects the default of the AWS SDK or of the bucket.
 *
 * @param endpoint the URL of an S3-compatible server, which is addressed in path style
 * @param region the region; by default from the AWS environment, or {@code us-east-1} with an {@code endpoint}
 * @param credentials a static key; by default the AWS credential chain
 * @param storageClass the class of data objects of 128 KiB or more; it must allow immediate reads
 * @param serverSideEncryption {@code AES256}, {@code aws:kms} or {@code aws:kms:dsse}
 * @param kmsKeyId the key for the two KMS modes
 * @param caFile PEM certificates to trust for the server, in place of the JVM's
 */
public record S3Settings(
        @Nullable URI endpoint,
        @Nullable String region,
        @Nullable Credentials credentials,
        @Nullable String storageClass,
        @Nullable String serverSideEncryption,
        @Nullable String kmsKeyId,
        @Nullable Path caFile) {
    public static final S3Settings DEFAULT = new S3Settings(null, null, null, null, null, null, null);

    private static final List<String> STORAGE_CLASSES =
            List.of("STANDARD", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR", "REDUCED_REDUNDANCY");
    private static final List<String> ENCRYPTION_MODES = List.of("AES256", "aws:kms", "aws:kms:dsse");

    public S3Settings {
        if (endpoint != null
                && (endpoint.getHost() == null
                        || !String.valueOf(endpoint.getScheme()).matches("https?"))) {
            throw new InvalidInputException("endpoint must be an http or https URL, but is " + endpoint);
        }
        if (storageClass != null && !STORAGE_CLASSES.contains(storageClass)) {
            throw new InvalidInputException(
                    "storage_class must be one of " + STORAGE_CLASSES + ", but is " + storageClass);
        }
        if (serverSideEncryption != null && !ENCRYPTION_MODES.contains(serverSideEncryption)) {
            throw new InvalidInputException(
                    "server_side_encryption must be one of " + ENCRYPTION_MODES + ", but is " + serverSideEncryption);
        }
        if (kmsKeyId != null && (serverSideEncryption == null || !serverSideEncryption.startsWith("aws:kms"))) {
            throw new InvalidInputException("kms_key_id requires server_side_encryption aws:kms or aws:kms:dsse");
        }
    }

    /** Returns settings for an S3-compatible server with a static key, independent of the environment. */
    public static S3Settings forEndpoint(URI endpoint, String accessKeyId, String secretAccessKey) {
        return new S3Settings(
                endpoint, "us-east-1", new Credentials(accessKeyId, secretAccessKey), null, null, null, null);
    }

    /** A static access key, whose string form omits the secret. */
    public record Credentials(String accessKeyId, String secretAccessKey) {
        @Override
        public String toString() {
            return "Credentials[accessKeyId=" + accessKeyId + "]";
        }
    }
}
