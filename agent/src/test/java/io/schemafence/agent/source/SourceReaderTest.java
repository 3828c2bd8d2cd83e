package io.schemafence.agent.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceReaderTest {
    private final SourceReader reader = new SourceReader();
    private final Random random = new Random(1);

    @Test
    void pacedReadsReturnAnyUnalignedRegion(@TempDir Path directory) throws IOException {
        byte[] content = new byte[3_000_001];
        random.nextBytes(content);
        Path path = directory.resolve("spool");
        // A hole is not cached, so the content after it is read with direct I/O.
        long holeBytes = 8 << 20;
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(holeBytes);
            file.write(content);
        }
        for (int i = 0; i < 100; i++) {
            int length = i % 2 == 0 ? SourceReader.MAX_READ_BYTES : 1 + random.nextInt(SourceReader.MAX_READ_BYTES);
            int offset = i % 5 == 0 ? content.length - length : random.nextInt(content.length - length);
            assertThat(reader.readBlock(describeRegion(path, holeBytes + offset, length), 0, length, /* paced= */ true))
                    .isEqualTo(ByteBuffer.wrap(content, offset, length));
        }
    }

    @Test
    void pacedReadOfATruncatedFileFails(@TempDir Path directory) throws IOException {
        Path path = Files.write(directory.resolve("spool"), new byte[100_000]);
        assertThatThrownBy(() -> reader.readBlock(describeRegion(path, 1, 100_000), 0, 100_000, /* paced= */ true))
                .isInstanceOf(EOFException.class);
    }

    @Test
    void leavesTheUncachedPartOfAFileUncached(@TempDir Path parent) throws IOException {
        Path path = parent.resolve("large-Data.db");
        int size = 96 * SourceReader.MAX_READ_BYTES;
        try (RandomAccessFile sparse = new RandomAccessFile(path.toFile(), "rw")) {
            sparse.setLength(size);
            // Caches the first blocks, and leaves a page there whose next read continues the readahead.
            sparse.readFully(new byte[SourceReader.MAX_READ_BYTES]);
        }
        assumeTrue(Set.of("ext4", "xfs").contains(Files.getFileStore(path).type()), "direct I/O must bypass the cache");
        SourceFile file = SourceFile.readComponent(0, path);
        SourceReader largeReader = new SourceReader();

        for (long offset = 0; offset < size; offset += SourceReader.MAX_READ_BYTES) {
            assertThat(largeReader
                            .readBlock(file, offset, SourceReader.MAX_READ_BYTES, /* paced= */ false)
                            .remaining())
                    .isEqualTo(SourceReader.MAX_READ_BYTES);
        }

        assertThat(new PageCache().containsWindow(path, size - 1)).isFalse();
    }

    private static SourceFile describeRegion(Path path, long offset, long size) {
        return new SourceFile(
                "image", path, offset, size, Fingerprint.compute(hasher -> hasher.putLong(offset)), Optional.empty());
    }
}
