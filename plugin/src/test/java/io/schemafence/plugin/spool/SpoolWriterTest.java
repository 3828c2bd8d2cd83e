package io.schemafence.plugin.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolWriterTest {
    @Property(seed = "1", tries = 15)
    void regionsHoldKeptBytesUntilReleased(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        Path directory = Files.createTempDirectory("spool");
        Map<SpoolRegion, byte[]> regions = new LinkedHashMap<>();
        try (SpoolWriter writer = new SpoolWriter(new Spool(directory), "images", (file, byteCount) -> {})) {
            for (int index = 0; index < 60; index++) {
                Hasher hasher = Hashing.sha256().newHasher();
                writer.startRegion(DiskAccess.DIRECT, hasher);
                byte[] expected = writeAndDiscardRows(writer, random);
                if (random.nextInt(5) > 0) {
                    regions.put(writer.finishRegion(), expected);
                    assertThat(hasher.hash()).isEqualTo(Hashing.sha256().hashBytes(expected));
                }
            }
        }

        for (Map.Entry<SpoolRegion, byte[]> entry : regions.entrySet()) {
            SpoolRegion region = entry.getKey();
            assertThat(MoreFiles.asByteSource(region.getPath())
                            .slice(region.getOffset(), region.getLength())
                            .read())
                    .isEqualTo(entry.getValue());
            region.release();
        }
        assertThat(directory).isEmptyDirectory();
        Files.delete(directory);
    }

    @Test
    void fewLiveRegionsInLargeFilesRequestCompaction(@TempDir Path directory) throws IOException {
        Spool spool = new Spool(directory);
        List<SpoolRegion> smallRegions = new ArrayList<>();
        List<SpoolRegion> largeRegions = new ArrayList<>();
        try (SpoolWriter writer = new SpoolWriter(spool, "images", (file, byteCount) -> {})) {
            for (int index = 0; index < 5; index++) {
                smallRegions.add(writeRegion(writer, 100));
                largeRegions.add(writeRegion(writer, 8 << 20));
            }
        }
        assertThat(spool.needsCompaction()).isFalse();

        largeRegions.forEach(SpoolRegion::release);

        assertThat(spool.needsCompaction()).isTrue();
        assertThat(smallRegions).allMatch(SpoolRegion::isInSparseFile);
    }

    @Test
    void closeReportsEarlierWriteFailure(@TempDir Path parent) throws IOException {
        Path directory = Files.createFile(parent.resolve("spool"));
        SpoolWriter writer = new SpoolWriter(new Spool(directory), "images", (file, byteCount) -> {});
        writeRegion(writer, 100);
        assertThatThrownBy(writer::flush).isInstanceOf(IOException.class);

        Files.delete(directory);

        assertThatThrownBy(writer::close).hasMessageContaining("Cannot write");
    }

    private static SpoolRegion writeRegion(SpoolWriter writer, int byteCount) throws IOException {
        writer.startRegion(DiskAccess.DIRECT, null);
        writer.write(new byte[byteCount]);
        return writer.finishRegion();
    }

    private static byte[] writeAndDiscardRows(SpoolWriter writer, Random random) throws IOException {
        ByteArrayOutputStream keptBytes = new ByteArrayOutputStream();
        for (int index = 0; index < 8; index++) {
            byte[] row = new byte[1 + random.nextInt(1 << random.nextInt(21))];
            random.nextBytes(row);
            writer.reserveBuffer();
            long start = writer.position();
            writer.write(row);
            assertThat(writer.isBuffered(start) || row.length > 128 << 10).isTrue();
            if (index > 0 && writer.isBuffered(start) && random.nextBoolean()) {
                writer.discardFrom(start);
            } else {
                keptBytes.write(row);
            }
        }
        return keptBytes.toByteArray();
    }
}
