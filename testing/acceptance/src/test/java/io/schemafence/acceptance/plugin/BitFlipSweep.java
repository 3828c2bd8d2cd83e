package io.schemafence.acceptance.plugin;

import com.google.common.collect.MoreCollectors;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.source.SourceEntry;
import io.schemafence.agent.source.SourceFile;
import io.schemafence.agent.source.SourceReader;
import io.schemafence.agent.validation.CorruptFileException;
import io.schemafence.agent.validation.EntryValidator;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.plugin.ExpectedContent;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;

/** Flips bits in a copy of a small SSTable that Cassandra wrote, and asks the agent's validator about each result. */
final class BitFlipSweep {
    private final SourceReader reader = new SourceReader();
    private final SourceEntry entry;

    BitFlipSweep(SourceEntry original, Path directory) throws IOException {
        List<SourceFile> files = new ArrayList<>();
        for (SourceFile file : original.files()) {
            files.add(SourceFile.readComponent(0, Files.copy(file.path(), directory.resolve(file.name()))));
        }
        entry = new SourceEntry(0, original.description(), files, original.expectedContent());
    }

    /** Keeps the modification time, as a failing disk does. */
    static void flipBit(Path path, long bitIndex) throws IOException {
        FileTime modifiedTime = Files.getLastModifiedTime(path);
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(bitIndex / Byte.SIZE);
            int flipped = file.readUnsignedByte() ^ (0x80 >>> (bitIndex % Byte.SIZE));
            file.seek(bitIndex / Byte.SIZE);
            file.write(flipped);
        }
        Files.setLastModifiedTime(path, modifiedTime);
    }

    boolean isAccepted() throws IOException, InterruptedException {
        return isAccepted(entry);
    }

    long countBits(String component) {
        return Byte.SIZE * getComponent(entry, component).size();
    }

    /** Flips each bit of {@code component} in turn, and returns the indexes of those that the validator accepts. */
    List<Long> findUndetectedFlips(String component) throws IOException, InterruptedException {
        List<Long> undetected = new ArrayList<>();
        Path path = getComponent(entry, component).path();
        for (long bitIndex = countBits(component) - 1; bitIndex >= 0; bitIndex--) {
            flipBit(path, bitIndex);
            if (isAccepted(entry)) {
                undetected.add(bitIndex);
            }
            flipBit(path, bitIndex);
        }
        return undetected;
    }

    /** Does the same for the data length in CompressionInfo.db, as if Cassandra had loaded the flipped file. */
    List<Long> findUndetectedLoadedLengths() throws IOException, InterruptedException {
        List<Long> undetected = new ArrayList<>();
        Path path = getComponent(entry, "CompressionInfo.db").path();
        ExpectedContent.Builder loaded = entry.expectedContent().orElseThrow().toBuilder();
        long dataLength = loaded.getCompression().getDataLength();
        long firstBitIndex = (long) Byte.SIZE * Bytes.indexOf(Files.readAllBytes(path), Longs.toByteArray(dataLength));
        for (int bitIndex = 0; bitIndex < Long.SIZE; bitIndex++) {
            flipBit(path, firstBitIndex + bitIndex);
            loaded.getCompressionBuilder().setDataLength(dataLength ^ (Long.MIN_VALUE >>> bitIndex));
            if (isAccepted(entry.withExpectedContent(loaded.build()))) {
                undetected.add(loaded.getCompression().getDataLength());
            }
            flipBit(path, firstBitIndex + bitIndex);
        }
        return undetected;
    }

    static SourceFile getComponent(SourceEntry entry, String component) {
        return entry.files().stream()
                .filter(file -> file.name().endsWith("-" + component))
                .collect(MoreCollectors.onlyElement());
    }

    private boolean isAccepted(SourceEntry source) throws IOException, InterruptedException {
        EntryValidator validator = new EntryValidator(source);
        DataEntry.Builder stored = source.description().toBuilder();
        for (SourceFile file : source.files()) {
            Extent.Builder extent = stored.addFilesBuilder()
                    .addExtentsBuilder()
                    .setBlob(BlobReference.newBuilder().setLength(file.size()));
            if (file.isDataComponent()) {
                byte[] content = Files.readAllBytes(file.path());
                extent.setCrc32(Hashing.crc32().hashBytes(content).asInt());
                validator.createChunkVerifier(0, content.length).ifPresent(verifier -> {
                    verifier.addBytes(ByteBuffer.wrap(content));
                    verifier.markExtent(extent);
                });
            }
        }
        try {
            return validator
                    .validateEntry(stored.build(), reader, new Throttle())
                    .getValidated();
        } catch (CorruptFileException e) {
            return false;
        }
    }
}
