package io.schemafence.repository.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.repository.store.StoreException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;

class ChunkedPayloadStreamTest {
    @ParameterizedTest
    @ValueSource(ints = {1 << 20, (1 << 20) + 1, (2 << 20) - 1, (16 << 20) + 192})
    void framesAPayloadAsTheSdkDoes(int length) throws IOException {
        byte[] payload = new byte[length];
        new Random(length).nextBytes(payload);
        byte[] expected = openPayload(AwsV4HttpSigner.create().sign(createRequest(payload)))
                .readAllBytes();

        SignedRequest signed = new UnsignedPayloadAuthScheme().sign(createRequest(payload));

        assertThat(openPayload(signed)).isInstanceOf(ChunkedPayloadStream.class);
        assertThat(openPayload(signed).readAllBytes()).isEqualTo(expected);
        assertThat(signed.request().matchingHeaders("Content-Length"))
                .containsExactly(Integer.toString(expected.length));
    }

    @Test
    void failsBeforeTheTrailerOfAShortPayload() {
        InputStream stream = new ChunkedPayloadStream(new ByteArrayInputStream(new byte[10]), 11);

        assertThatThrownBy(stream::readAllBytes)
                .isInstanceOf(StoreException.class)
                .hasMessage("The content has 10 bytes instead of 11");
    }

    private static InputStream openPayload(SignedRequest request) {
        return request.payload().orElseThrow().newStream();
    }

    private static SignRequest<AwsCredentialsIdentity> createRequest(byte[] payload) {
        return SignRequest.builder(AwsCredentialsIdentity.create("access", "secret"))
                .request(SdkHttpRequest.builder()
                        .method(SdkHttpMethod.PUT)
                        .uri(URI.create("https://store.invalid/bucket/key"))
                        .putHeader("Content-Length", Integer.toString(payload.length))
                        .build())
                .payload(() -> new ByteArrayInputStream(payload))
                .putProperty(AwsV4HttpSigner.REGION_NAME, "us-east-1")
                .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                .putProperty(AwsV4HttpSigner.CHUNK_ENCODING_ENABLED, true)
                .putProperty(AwsV4HttpSigner.CHECKSUM_ALGORITHM, DefaultChecksumAlgorithm.CRC32C)
                .build();
    }
}
