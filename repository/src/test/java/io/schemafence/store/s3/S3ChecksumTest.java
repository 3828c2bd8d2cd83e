package io.schemafence.store.s3;

import static io.schemafence.store.s3.ScriptedS3Server.createResponse;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.store.ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

class S3ChecksumTest {
    @Test
    void onlyDeletionsHaveContentMd5() throws IOException, NoSuchAlgorithmException {
        try (ScriptedS3Server server = new ScriptedS3Server();
                ObjectStore store = new S3ObjectStore(
                        URI.create("s3://bucket"), S3Settings.forEndpoint(server.getEndpoint(), "key", "secret"))) {
            server.addResponses(createResponse(200, "<DeleteResult/>"), createResponse(200, ""));

            store.delete(List.of("first", "second"));
            store.put("third", new byte[100]);

            ScriptedS3Server.Request deletion = server.getRequests().get(0);
            assertThat(Base64.getDecoder().decode(deletion.headers().getFirst("Content-MD5")))
                    .isEqualTo(MessageDigest.getInstance("MD5")
                            .digest(deletion.body().getBytes(StandardCharsets.UTF_8)));
            assertThat(server.getRequests().get(1).headers().getFirst("Content-MD5"))
                    .isNull();
        }
    }
}
