package io.schemafence.repository.s3;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.scheme.AwsV4AuthScheme;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.scheme.AuthScheme;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignRequest;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignedRequest;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.IdentityProvider;
import software.amazon.awssdk.identity.spi.IdentityProviders;

/**
 * Signs a large upload over HTTP as the SDK signs it over HTTPS: its headers, but not its payload, which would cost a
 * second SHA-256 pass. The server checks the payload's CRC32C, and every reader checks its SHA-256.
 */
final class UnsignedPayloadAuthScheme
        implements AuthScheme<AwsCredentialsIdentity>, HttpSigner<AwsCredentialsIdentity> {
    private static final int MIN_UNSIGNED_LENGTH = 1 << 20;

    private final AwsV4HttpSigner delegate = AwsV4HttpSigner.create();

    @Override
    public String schemeId() {
        return AwsV4AuthScheme.SCHEME_ID;
    }

    @Override
    public IdentityProvider<AwsCredentialsIdentity> identityProvider(IdentityProviders providers) {
        return providers.identityProvider(AwsCredentialsIdentity.class);
    }

    @Override
    public HttpSigner<AwsCredentialsIdentity> signer() {
        return this;
    }

    @Override
    public SignedRequest sign(SignRequest<? extends AwsCredentialsIdentity> request) {
        long length = request.request()
                .firstMatchingHeader("Content-Length")
                .map(Long::parseLong)
                .orElse(0L);
        if (length < MIN_UNSIGNED_LENGTH) {
            return delegate.sign(request);
        }
        SignedRequest signed = signHeaders(request);
        if (!isChunkedWithCrc32c(signed.request())) {
            return signed;
        }
        ContentStreamProvider payload = request.payload().orElseThrow();
        return signed.toBuilder()
                .payload(() -> new ChunkedPayloadStream(payload.newStream(), length))
                .build();
    }

    private static boolean isChunkedWithCrc32c(SdkHttpRequest head) {
        return head.matchingHeaders("x-amz-content-sha256").equals(List.of("STREAMING-UNSIGNED-PAYLOAD-TRAILER"))
                && head.matchingHeaders("x-amz-trailer").equals(List.of(ChunkedPayloadStream.TRAILER_NAME));
    }

    private SignedRequest signHeaders(SignRequest<? extends AwsCredentialsIdentity> request) {
        SdkHttpRequest head = request.request();
        if (head.protocol().equals("https")) {
            return delegate.sign(request);
        }
        // The signature covers the Host header, which omits a default port, but not the protocol.
        int port = head.getUri().getPort();
        SignedRequest signed = delegate.sign(request.toBuilder()
                .request(head.toBuilder().protocol("https").port(port).build())
                .build());
        return signed.toBuilder()
                .request(
                        signed.request().toBuilder().protocol("http").port(port).build())
                .build();
    }

    @Override
    public CompletableFuture<AsyncSignedRequest> signAsync(AsyncSignRequest<? extends AwsCredentialsIdentity> request) {
        return delegate.signAsync(request);
    }
}
