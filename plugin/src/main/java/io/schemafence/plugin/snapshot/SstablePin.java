package io.schemafence.plugin.snapshot;

import io.schemafence.plugin.schema.HeaderConverter;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.plugin.ExpectedContent;
import io.schemafence.protocol.plugin.PinnedEntry;
import io.schemafence.protocol.plugin.PinnedSstable;
import java.nio.file.Path;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.io.compress.CompressionMetadata;
import org.apache.cassandra.io.sstable.Component;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.utils.concurrent.Ref;

/** A reference to an SSTable. It delays neither compaction, DROP nor TRUNCATE: only the deletion of the files. */
record SstablePin(long handle, TableId tableId, String indexName, Ref<SSTableReader> reference) implements Pin {
    @Override
    public PinnedEntry describeEntry() {
        SSTableReader sstable = reference.get();
        Path basePath = sstable.descriptor.baseFile().toPath().toAbsolutePath();
        boolean hasRingTokens = sstable.getPartitioner() instanceof Murmur3Partitioner;
        return PinnedEntry.newBuilder()
                .setHandle(handle)
                .setTableId(SchemaConverter.convertId(tableId))
                .setFirstToken(hasRingTokens ? sstable.getFirst().getToken().getLongValue() : Long.MIN_VALUE)
                .setLastToken(hasRingTokens ? sstable.getLast().getToken().getLongValue() : Long.MAX_VALUE)
                .setHeader(HeaderConverter.convertHeader(sstable.header))
                .setExpectedContent(describeContent(sstable))
                .setSstable(PinnedSstable.newBuilder()
                        .setDirectory(String.valueOf(basePath.getParent()))
                        .setName(basePath.getFileName().toString())
                        .addAllComponents(sstable.getComponents().stream()
                                .map(Component::name)
                                .sorted()
                                .toList())
                        .setIndexName(indexName))
                .build();
    }

    /** Reads no file, so a corrupt one cannot trigger the node's disk failure policy. */
    private static ExpectedContent describeContent(SSTableReader sstable) {
        Version version = sstable.descriptor.version;
        ExpectedContent.Builder content =
                ExpectedContent.newBuilder().setStatisticsHaveChecksums(version.hasMetadataChecksum());
        if (sstable.compression) {
            CompressionMetadata metadata = sstable.getCompressionMetadata();
            content.getCompressionBuilder()
                    .setCompressor(metadata.parameters
                            .getSstableCompressor()
                            .getClass()
                            .getSimpleName())
                    .putAllOptions(metadata.parameters.getOtherOptions())
                    .setChunkLength(metadata.chunkLength())
                    .setDataLength(metadata.dataLength);
            if (version.hasMaxCompressedLength()) {
                content.getCompressionBuilder().setMaxCompressedLength(metadata.maxCompressedLength());
            }
        }
        return content.build();
    }

    @Override
    public void release() {
        reference.release();
    }
}
