package io.schemafence.agent.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceReaderTest {
    private final SourceReader reader = new SourceReader();
    private final Random random = new Random(1);

    @Test
    void pacedReadsReturnAnyUnalignedRegion(@TempDir Path directory) throws IOException {
        byte[] content = new byte[3_000_001];
        random.nextBytes(content);
        Path path = Files.write(directory.resolve("spool"), content);
        for (int i = 0; i < 100; i++) {
            int length = i % 2 == 0 ? SourceReader.MAX_READ_BYTES : 1 + random.nextInt(SourceReader.MAX_READ_BYTES);
            int offset = i % 5 == 0 ? content.length - length : random.nextInt(content.length - length);
            assertThat(reader.readBlock(describeRegion(path, offset, length), 0, length, /* paced= */ true))
                    .isEqualTo(ByteBuffer.wrap(content, offset, length));
        }
    }

    @Test
    void pacedReadOfATruncatedFileFails(@TempDir Path directory) throws IOException {
        Path path = Files.write(directory.resolve("spool"), new byte[100_000]);
        assertThatThrownBy(() -> reader.readBlock(describeRegion(path, 1, 100_000), 0, 100_000, /* paced= */ true))
                .isInstanceOf(EOFException.class);
    }

    private static SourceFile describeRegion(Path path, long offset, long size) {
        return new SourceFile(
                "image", path, offset, size, Fingerprint.compute(hasher -> hasher.putLong(offset)), Optional.empty());
    }
}
