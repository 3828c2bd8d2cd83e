package io.schemafence.agent.validation;

import com.google.common.primitives.Longs;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.source.SourceEntry;
import io.schemafence.agent.source.SourceFile;
import io.schemafence.agent.source.SourceReader;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.plugin.ExpectedContent;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.repository.pack.Extents;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.Optional;

/**
 * Validates the files of one entry on which a restore depends: Data.db, Statistics.db and CompressionInfo.db, or a
 * memtable image. Data.db and images are checked on the bytes that the upload reads. Thread-safe.
 */
public final class EntryValidator {
    /** Bounds what one backup reads of data that is already stored, only to validate it. */
    public static final long MAX_REREAD_BYTES = 2L << 30;

    private static final int MAX_DIGEST_BYTES = 64;

    private final SourceEntry source;
    private final ExpectedContent expected;
    private final Optional<CompressionCheck> compressionCheck;
    private volatile boolean chunkTableFailed;

    public EntryValidator(SourceEntry source) {
        this.source = source;
        expected = source.expectedContent().orElse(ExpectedContent.getDefaultInstance());
        compressionCheck = expected.hasCompression()
                ? Optional.of(new CompressionCheck(
                        findComponent(SstableComponents.COMPRESSION_INFO).orElseThrow(),
                        findComponent(SstableComponents.DATA).orElseThrow(),
                        expected.getCompression()))
                : Optional.empty();
    }

    /** Returns the verifier for the extent of a compressed Data.db that starts at {@code offset}. */
    public Optional<ChunkVerifier> createChunkVerifier(long offset, int length) {
        if (compressionCheck.isEmpty() || chunkTableFailed) {
            return Optional.empty();
        }
        try {
            return Optional.of(compressionCheck.get().createVerifier(offset, length));
        } catch (IOException | CorruptFileException e) {
            // validateEntry reads the table again, and reports the failure.
            chunkTableFailed = true;
            return Optional.empty();
        }
    }

    /** Returns {@code stored}, which has every file of the source, with a record of what is now validated. */
    public DataEntry validateEntry(DataEntry stored, SourceReader reader, Throttle throttle)
            throws IOException, CorruptFileException, InterruptedException {
        DataEntry.Builder entry =
                stored.toBuilder().setValidated(source.expectedContent().isPresent());
        if (expected.hasImageCrc32()) {
            checkImage(source.files().get(0), stored.getFiles(0));
        }
        if (expected.getStatisticsHaveChecksums()) {
            checkStatistics(findComponent(SstableComponents.STATISTICS).orElseThrow());
        }
        Optional<SourceFile> data = findComponent(SstableComponents.DATA);
        if (data.isPresent()) {
            int dataIndex = source.files().indexOf(data.get());
            checkDigest(data.get(), stored.getFiles(dataIndex));
            if (compressionCheck.isPresent()) {
                entry.setValidated(compressionCheck
                        .get()
                        .checkExtents(entry.getFilesBuilder(dataIndex).getExtentsBuilderList(), reader, throttle));
            }
        }
        return entry.build();
    }

    private void checkImage(SourceFile image, StoredFile stored) throws CorruptFileException {
        if (computeChecksum(stored) != expected.getImageCrc32()) {
            throw new CorruptFileException(
                    image, "has a memtable image at offset " + image.offset() + " that does not match its CRC-32");
        }
    }

    private static void checkStatistics(SourceFile statistics) throws IOException, CorruptFileException {
        try {
            StatisticsCheck.checkFile(statistics);
        } catch (CorruptFileException e) {
            // Cassandra checks the version that was uploaded before it replaces it, perhaps by one of another size.
            if (statistics.isUnchanged()) {
                throw e;
            }
        }
    }

    private void checkDigest(SourceFile data, StoredFile stored) throws IOException, CorruptFileException {
        Optional<SourceFile> digestFile = findComponent("Digest.crc32");
        if (digestFile.isEmpty()) {
            return;
        }
        long crc = Integer.toUnsignedLong(computeChecksum(stored));
        try (InputStream input = Files.newInputStream(digestFile.get().path())) {
            Long digest =
                    Longs.tryParse(new String(input.readNBytes(MAX_DIGEST_BYTES), StandardCharsets.US_ASCII).strip());
            if (digest == null || digest != crc) {
                throw new CorruptFileException(
                        data,
                        "has the CRC-32 " + crc + ", but its Digest.crc32 holds "
                                + (digest == null ? "no number" : digest));
            }
        }
    }

    private static int computeChecksum(StoredFile file) {
        int crc = 0;
        for (Extent extent : file.getExtentsList()) {
            crc = Crc32Combiner.combineChecksums(crc, extent.getCrc32(), Extents.getContentLength(extent));
        }
        return crc;
    }

    private Optional<SourceFile> findComponent(String component) {
        String suffix = "-" + component;
        return source.files().stream()
                .filter(file -> file.name().endsWith(suffix))
                .findAny();
    }
}
