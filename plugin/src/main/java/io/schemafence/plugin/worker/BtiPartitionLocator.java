package io.schemafence.plugin.worker;

import io.schemafence.protocol.plugin.InputFile;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.utils.ByteBufferUtil;

/** Finds a token in an SSTable of the BTI format by reading a few pages of Partitions.db and Rows.db. */
record BtiPartitionLocator(InputFiles files, InputFile partitionsFile, InputFile rowsFile) implements PartitionLocator {
    @Override
    public Optional<PartitionLocator.Position> findPartitionUpTo(long token) throws IOException {
        long root = new FileInput(files, partitionsFile, partitionsFile.getSize() - Long.BYTES, Long.BYTES).readLong();
        SavedTrie trie = new SavedTrie(files, partitionsFile, root);
        OptionalLong position = trie.findPositionBefore(new Murmur3Partitioner.LongToken(token).maxKeyBound());
        return position.isEmpty()
                ? Optional.empty()
                : Optional.of(new PartitionLocator.Position(
                        resolvePosition(position.getAsLong()), key -> trie.findPosition(key) == position.getAsLong()));
    }

    /** A negative position is the complement of an offset in Data.db. Any other is that of an entry in Rows.db. */
    private long resolvePosition(long position) throws IOException {
        if (position < 0) {
            return ~position;
        }
        FileInput entry = new FileInput(files, rowsFile, position, FileInput.LOOKUP_BUFFER_SIZE);
        ByteBufferUtil.skipShortLength(entry);
        return entry.readUnsignedVInt();
    }
}
