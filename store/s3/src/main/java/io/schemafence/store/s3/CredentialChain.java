package io.schemafence.store.s3;

import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/**
 * The SDK's default credential chain, with classified failures. The chain reports causes only as text, so a failure
 * counts as an outage of the source if the chain has supplied credentials before, and as permanent otherwise.
 */
final class CredentialChain implements AwsCredentialsProvider, SdkAutoCloseable {
    private final DefaultCredentialsProvider chain =
            DefaultCredentialsProvider.builder().build();
    private volatile boolean hasResolved;

    @Override
    public AwsCredentials resolveCredentials() {
        try {
            AwsCredentials credentials = chain.resolveCredentials();
            hasResolved = true;
            return credentials;
        } catch (RuntimeException e) {
            throw hasResolved
                    ? new StoreException(StoreErrorKind.TRANSIENT, "Cannot renew the AWS credentials", e)
                    : new StoreException(
                            StoreErrorKind.DENIED,
                            "Found no AWS credentials; set repository.s3.access_key_id or configure one of these sources",
                            e);
        }
    }

    @Override
    public void close() {
        chain.close();
    }
}
