package io.schemafence.plugin.worker;

import io.schemafence.protocol.plugin.InputFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.PartitionPosition;
import org.apache.cassandra.io.sstable.format.bti.PartitionIndex;
import org.apache.cassandra.io.tries.Walker;
import org.apache.cassandra.io.util.ChannelProxy;
import org.apache.cassandra.io.util.PageAware;
import org.apache.cassandra.io.util.Rebufferer;
import org.apache.cassandra.io.util.SizedInts;
import org.apache.cassandra.utils.ByteBufferUtil;

/** A trie in Partitions.db or Rows.db, read a page at a time. Its walks end even if the file is corrupt. */
final class SavedTrie extends Walker<SavedTrie> {
    private static final int HASH_BYTE_FLAG = 8;

    SavedTrie(InputFiles files, InputFile file, long root) {
        super(new PageReader(files, file), root);
    }

    /** Returns the position that a partition index holds for the greatest prefix that is less than {@code key}. */
    OptionalLong findPositionBefore(PartitionPosition key) throws IOException {
        followWithLesser(key);
        if (lesserBranch == NONE) {
            return OptionalLong.empty();
        }
        go(lesserBranch);
        while (lastTransition() != NONE) {
            go(checkChild(position, lastTransition()));
        }
        return OptionalLong.of(readPosition());
    }

    /** Returns the position that a partition index holds for a prefix of {@code key}. */
    long findPosition(DecoratedKey key) {
        follow(key);
        return readPosition();
    }

    /** Checks that the trie has no cycle, in which Cassandra's readers would loop for ever. */
    void checkAcyclic() throws IOException {
        Deque<Long> nodes = new ArrayDeque<>(List.of(root));
        while (!nodes.isEmpty()) {
            go(nodes.pop());
            for (int index = 0; index < transitionRange(); index++) {
                if (transition(index) != NONE) {
                    nodes.push(checkChild(position, transition(index)));
                }
            }
        }
    }

    private long readPosition() {
        int flags = payloadFlags();
        if (flags >= HASH_BYTE_FLAG) {
            return SizedInts.read(buf, payloadPosition() + 1, flags - HASH_BYTE_FLAG + 1);
        }
        return flags == 0 ? PartitionIndex.NOT_FOUND : SizedInts.read(buf, payloadPosition(), flags);
    }

    private static long checkChild(long parent, long child) throws IOException {
        if (child < 0 || child >= parent) {
            throw new IOException("The trie node at offset " + parent + " has a child at offset " + child);
        }
        return child;
    }

    /** No trie node crosses a page boundary. */
    private record PageReader(InputFiles files, InputFile file) implements Rebufferer {
        @Override
        public Rebufferer.BufferHolder rebuffer(long position) {
            long start = PageAware.pageStart(position);
            try {
                int length = (int) Math.min(PageAware.PAGE_SIZE, file.getSize() - start);
                return new Page(ByteBufferUtil.read(new FileInput(files, file, start, length), length), start);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public long fileLength() {
            return file.getSize();
        }

        @Override
        public double getCrcCheckChance() {
            return 0;
        }

        @Override
        public ChannelProxy channel() {
            throw new UnsupportedOperationException("A streamed file has no channel");
        }

        @Override
        public void closeReader() {}

        @Override
        public void close() {}
    }

    private record Page(ByteBuffer buffer, long offset) implements Rebufferer.BufferHolder {
        @Override
        public void release() {}
    }
}
