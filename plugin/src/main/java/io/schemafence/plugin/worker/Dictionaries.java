package io.schemafence.plugin.worker;

import com.google.common.hash.Hashing;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.cassandra.db.compression.CompressionDictionary;
import org.apache.cassandra.db.compression.ZstdCompressionDictionary;
import org.apache.cassandra.io.compress.ICompressor;
import org.apache.cassandra.io.compress.ZstdDictionaryCompressor;
import org.apache.cassandra.schema.CompressionParams;
import org.apache.cassandra.schema.TableMetadata;

/** Compresses with a table's dictionary outside a node, where Cassandra's writer has no means to obtain one. */
final class Dictionaries {
    private Dictionaries() {}

    /** Returns the dictionary that the source cluster trained last. */
    static Optional<CompressionDictionary> findNewest(List<MergeSource> sources) {
        return sources.stream()
                .flatMap(input -> input.source().getDictionary().stream())
                .max(Comparator.comparingLong(dictionary -> dictionary.dictId().id));
    }

    /**
     * Returns a compressor with the options of {@code base}. Cassandra caches compressors by dictionary ID alone, which
     * is unique only within one table, so the compressor gets a copy whose ID is a hash of content and level.
     */
    static ICompressor createCompressor(ZstdDictionaryCompressor base, CompressionDictionary dictionary) {
        long id = Hashing.sha256()
                .newHasher()
                .putInt(base.compressionLevel())
                .putBytes(dictionary.rawDictionary())
                .hash()
                .asLong();
        return base.getOrCopyWithDictionary(new ZstdCompressionDictionary(
                new CompressionDictionary.DictId(dictionary.kind(), id),
                dictionary.rawDictionary(),
                dictionary.checksum(),
                dictionary.createdAt()));
    }

    /** Returns the table with a compressor that uses the dictionary. Each of its SSTables needs {@link #appendDictionary}. */
    static TableMetadata applyDictionary(TableMetadata table, CompressionDictionary dictionary) {
        CompressionParams plain = table.params.compression;
        try {
            Constructor<CompressionParams> constructor = CompressionParams.class.getDeclaredConstructor(
                    ICompressor.class, int.class, int.class, double.class, Map.class);
            constructor.setAccessible(true);
            CompressionParams params = constructor.newInstance(
                    createCompressor((ZstdDictionaryCompressor) plain.getSstableCompressor(), dictionary),
                    plain.chunkLength(),
                    plain.maxCompressedLength(),
                    CompressionParams.DEFAULT_MIN_COMPRESS_RATIO,
                    plain.getOtherOptions());
            return table.unbuild().offline().compression(params).build();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("CompressionParams has no constructor that takes a compressor", e);
        }
    }

    /** Appends the dictionary to {@code file} in the encoding in which CompressionInfo.db ends with it. */
    static void appendDictionary(Path file, CompressionDictionary dictionary) throws IOException {
        try (DataOutputStream output = new DataOutputStream(
                Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND))) {
            dictionary.serialize(output);
        }
    }
}
