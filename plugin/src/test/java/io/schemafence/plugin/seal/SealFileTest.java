package io.schemafence.plugin.seal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.schemafence.protocol.log.Seal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SealFileTest {
    private static final int GZIP_TRAILER_BYTES = 8;

    @TempDir
    private Path directory;

    private SealFile file;

    @BeforeEach
    void writeSeal() throws IOException {
        file = new SealFile(directory, "machine");
        file.writeSeal(Seal.newBuilder().setEpoch(7));
    }

    @Test
    void isReadOnlyOnce() throws IOException {
        assertThat(file.consumeSeal().map(Seal::getEpoch)).contains(7L);
        assertThat(file.consumeSeal()).isEmpty();
    }

    @Test
    void refusesVersionOne() throws IOException {
        try (var output = new GZIPOutputStream(Files.newOutputStream(directory.resolve("seal")))) {
            Seal.newBuilder().setVersion(1).setMachineId("machine").build().writeTo(output);
        }

        assertThatIOException().isThrownBy(file::consumeSeal).withMessageContaining("has version 1");
    }

    @Test
    void refusesAnotherMachine() {
        assertThatIOException()
                .isThrownBy(new SealFile(directory, "clone")::consumeSeal)
                .withMessageContaining("are a copy");
    }

    @Test
    void refusesEveryTruncationAndAWrongChecksum() throws IOException {
        Path path = directory.resolve("seal");
        byte[] bytes = Files.readAllBytes(path);
        for (int length = 0; length < bytes.length; length++) {
            Files.write(path, Arrays.copyOf(bytes, length));
            assertThatIOException().isThrownBy(file::consumeSeal);
        }
        bytes[bytes.length - GZIP_TRAILER_BYTES] ^= 1;
        Files.write(path, bytes);
        assertThatIOException().isThrownBy(file::consumeSeal);
    }
}
