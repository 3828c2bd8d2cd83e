package io.schemafence.store.s3;

import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Configures the AWS SDK. */
final class S3Clients {
    /** A larger body may not fit in the socket's buffer, so a refusal would break the write and its reason be lost. */
    private static final long EXPECT_CONTINUE_BYTES = 128 * 1024;

    private S3Clients() {}

    /** Creates a client that never retries: {@link S3Retries} does, and covers response bodies too. */
    static S3Client createClient(S3Settings settings) {
        S3ClientBuilder builder = S3Client.builder()
                .httpClientBuilder(S3Transport.configureClient(settings))
                .serviceConfiguration(service -> service.expectContinueThresholdInBytes(EXPECT_CONTINUE_BYTES))
                // Some S3-compatible servers require Content-MD5 for deletions.
                .addPlugin(LegacyMd5Plugin.create())
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .overrideConfiguration(configuration -> configuration
                        .retryStrategy(AwsRetryStrategy.doNotRetry())
                        .addExecutionInterceptor(new ResponseBuffering()));
        if (settings.endpoint() != null) {
            builder.endpointOverride(settings.endpoint()).forcePathStyle(true);
        }
        if (settings.region() != null) {
            builder.region(Region.of(settings.region()));
        } else if (settings.endpoint() != null) {
            builder.region(new AwsRegionProviderChain(
                            new SystemSettingsRegionProvider(), new AwsProfileRegionProvider(), () -> Region.US_EAST_1)
                    .getRegion());
        }
        S3Settings.Credentials key = settings.credentials();
        builder.credentialsProvider(
                key == null
                        ? new CredentialChain()
                        : StaticCredentialsProvider.create(
                                AwsBasicCredentials.create(key.accessKeyId(), key.secretAccessKey())));
        try {
            return builder.build();
        } catch (SdkException e) {
            throw new StoreException(StoreErrorKind.MISCONFIGURED, "Cannot configure the S3 client", e);
        }
    }
}
