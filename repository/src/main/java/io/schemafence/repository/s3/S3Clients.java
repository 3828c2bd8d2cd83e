package io.schemafence.repository.s3;

import io.schemafence.repository.store.S3Settings;
import io.schemafence.repository.store.StoreErrorKind;
import io.schemafence.repository.store.StoreException;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.utils.AttributeMap;

/** Configures the AWS SDK. */
final class S3Clients {
    private S3Clients() {}

    /** The SDK closes an HTTP client only if it has built it. */
    private static final class HttpClientBuilder implements SdkHttpClient.Builder<HttpClientBuilder> {
        @Override
        public SdkHttpClient buildWithDefaults(AttributeMap serviceDefaults) {
            return new LargeBufferHttpClient();
        }
    }

    /** Creates a client that never retries: {@link S3Retries} does, and covers response bodies too. */
    static S3Client createClient(S3Settings settings) {
        S3ClientBuilder builder = S3Client.builder()
                .httpClientBuilder(new HttpClientBuilder())
                .putAuthScheme(new UnsignedPayloadAuthScheme())
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .overrideConfiguration(configuration -> configuration.retryStrategy(AwsRetryStrategy.doNotRetry()));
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
        if (key != null) {
            builder.credentialsProvider(StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(key.accessKeyId(), key.secretAccessKey())));
        }
        try {
            return builder.build();
        } catch (SdkException e) {
            throw new StoreException(StoreErrorKind.MISCONFIGURED, "Cannot configure the S3 client", e);
        }
    }
}
