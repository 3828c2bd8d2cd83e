package io.schemafence.agent.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.log.ReadLogResponse;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.encryption.Keysets;
import io.schemafence.store.s3.S3Settings;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpoolEncryptionTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void spoolsEncryptedCommitLogOnlyWithKey(boolean hasKey, @TempDir Path directory) {
        Path keyFile = directory.resolve("key");
        var unused = Keysets.createKeyFile(keyFile);
        RepositorySettings settings =
                new RepositorySettings(directory.toUri(), S3Settings.DEFAULT, hasKey ? keyFile : null);
        LogSpool spool = new LogSpool(directory, settings::applyEncryption, OptionalLong.of(0));

        spool.appendRange(ReadLogResponse.newBuilder()
                .setLogId("log-1")
                .setEnd(100)
                .setCommitLogEncrypted(true)
                .build());

        assertThat(spool.getEnd("log-1")).isEqualTo(hasKey ? 100 : 0);
        assertThat(spool.hasSpace()).isEqualTo(hasKey);
    }
}
