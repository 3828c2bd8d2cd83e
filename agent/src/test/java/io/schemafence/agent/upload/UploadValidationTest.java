package io.schemafence.agent.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.schemafence.protocol.format.TableFinding;
import io.schemafence.protocol.plugin.CompressionHeader;
import io.schemafence.protocol.plugin.ExpectedContent;
import io.schemafence.store.StoreException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

/** Uploads compressed SSTables whose chunks cross the boundaries of extents. */
class UploadValidationTest {
    private static final String NAME = "pa-1-big";
    private static final int CHUNK_LENGTH = 16 << 10;
    private static final int NO_FLIP = -1;

    @Property(tries = 40, seed = "1")
    void acceptsIntactChunkTableAndRejectsAnyWrongOffset(
            @ForAll @IntRange(min = 10, max = 21) int chunkLengthExponent, @ForAll long seed) throws Exception {
        Random random = new Random(seed);
        int chunkLength = 1 << chunkLengthExponent;
        int dataLength = 1 + random.nextInt(5 << 20);
        try (UploadFixture fixture = new UploadFixture(seed)) {
            writeSstable(fixture.node, dataLength, chunkLength, NO_FLIP);
            fixture.assertRestoresNode(fixture.backUp());

            writeSstable(fixture.node, dataLength, chunkLength, random.nextInt(dataLength) / chunkLength);
            assertRejected(fixture.backUp());
        }
    }

    @Test
    void validationReadsNoDataTwiceEvenAfterAnInterruption() throws Exception {
        try (UploadFixture fixture = new UploadFixture(1)) {
            int dataLength = 50 << 20;
            writeSstable(fixture.node, dataLength, CHUNK_LENGTH, NO_FLIP);
            fixture.failAfterPuts(2);
            assertThatThrownBy(fixture::backUp).isInstanceOf(StoreException.class);
            fixture.restartAgent(false);

            UploadFixture.Backup resumed = fixture.backUp();

            fixture.assertRestoresNode(resumed);
            assertThat(resumed.readBytes()).isLessThan(19 << 20);
        }
    }

    @Test
    void entryStoredWithoutValidationIsValidatedOnceAndNotUploadedAgain() throws Exception {
        try (UploadFixture fixture = new UploadFixture(1)) {
            writeSstable(fixture.node, 3 << 20, CHUNK_LENGTH, NO_FLIP);
            backUpWithoutValidation(fixture);

            UploadFixture.Backup validating = fixture.backUp();

            fixture.assertRestoresNode(validating);
            assertThat(validating.readBytes()).isGreaterThan(3 << 20);
            assertThat(validating.uploadedBytes()).isLessThan(4096);
            assertThat(fixture.backUp().readBytes()).isZero();
        }
    }

    @Test
    void corruptEntryStoredWithoutValidationIsNotReused() throws Exception {
        try (UploadFixture fixture = new UploadFixture(1)) {
            writeSstable(fixture.node, 3 << 20, CHUNK_LENGTH, 100);
            backUpWithoutValidation(fixture);

            assertRejected(fixture.backUp());
            fixture.restartAgent(true);
            assertRejected(fixture.backUp());
        }
    }

    private static void backUpWithoutValidation(UploadFixture fixture) throws Exception {
        Optional<ExpectedContent> content = fixture.node.expectedContent;
        fixture.node.expectedContent = Optional.empty();
        fixture.assertRestoresNode(fixture.backUp());
        fixture.node.expectedContent = content;
        fixture.restartAgent(false);
    }

    private static void assertRejected(UploadFixture.Backup backup) {
        assertThat(backup.manifest().getFileCount()).isZero();
        assertThat(backup.manifest().getCorruptSstablesList())
                .map(TableFinding::getDetail)
                .singleElement()
                .asString()
                .contains("CompressionInfo.db");
    }

    /** Writes the format of Cassandra's NoopCompressor, with the lowest bit of one chunk's offset flipped. */
    private static void writeSstable(DirectoryNode node, int dataLength, int chunkLength, int flippedChunkIndex)
            throws IOException {
        CompressionHeader header = CompressionHeader.newBuilder()
                .setCompressor("NoopCompressor")
                .setChunkLength(chunkLength)
                .setMaxCompressedLength(Integer.MAX_VALUE)
                .setDataLength(dataLength)
                .build();
        int chunkCount = (dataLength - 1) / chunkLength + 1;
        ByteArrayDataOutput info = ByteStreams.newDataOutput();
        info.writeUTF(header.getCompressor());
        info.writeInt(0);
        info.writeInt(chunkLength);
        info.writeInt(header.getMaxCompressedLength());
        info.writeLong(dataLength);
        info.writeInt(chunkCount);
        ByteArrayDataOutput data = ByteStreams.newDataOutput(dataLength + Integer.BYTES * chunkCount);
        Random random = new Random(dataLength);
        for (int index = 0; index < chunkCount; index++) {
            info.writeLong(((long) index * (chunkLength + Integer.BYTES)) ^ (index == flippedChunkIndex ? 1 : 0));
            byte[] chunk = new byte[Math.min(chunkLength, dataLength - index * chunkLength)];
            random.nextBytes(chunk);
            data.write(chunk);
            data.writeInt(Hashing.crc32().hashBytes(chunk).asInt());
        }
        byte[] content = data.toByteArray();
        node.writeComponent(NAME, "CompressionInfo.db", info.toByteArray());
        node.writeComponent(NAME, "Data.db", content);
        node.writeComponent(
                NAME,
                "Digest.crc32",
                Long.toString(Hashing.crc32().hashBytes(content).padToLong()).getBytes(StandardCharsets.US_ASCII));
        node.expectedContent =
                Optional.of(ExpectedContent.newBuilder().setCompression(header).build());
    }
}
