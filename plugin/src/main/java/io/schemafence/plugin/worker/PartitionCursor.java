package io.schemafence.plugin.worker;

import static java.util.Objects.requireNonNull;

import io.schemafence.protocol.format.TokenRange;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.WrappingUnfilteredRowIterator;
import org.jspecify.annotations.Nullable;

/**
 * Visits the partitions of one source that lie in given token ranges. Before each range the cursor is suspended: it has
 * no key and holds no buffers, so a merge needs memory only for the sources that overlap its current token.
 */
final class PartitionCursor {
    /** Token order. A suspended cursor precedes every key that it can produce. */
    static final Comparator<PartitionCursor> ORDER = (left, right) -> {
        if (left.token != right.token) {
            return Long.compare(left.token, right.token);
        }
        return left.key == null || right.key == null
                ? Boolean.compare(left.key != null, right.key != null)
                : left.key.compareTo(right.key);
    };

    private final int inputIndex;
    private final PartitionSource source;
    private final List<TokenRange> ranges;
    private int rangeIndex;
    private long token;
    private @Nullable DecoratedKey key;

    /** Creates a suspended cursor. Its moves and its partitions throw {@link UnreadableInputException}. */
    PartitionCursor(MergeSource input) {
        this.inputIndex = input.inputIndex();
        this.source = input.source();
        this.ranges = input.ranges();
        this.token = ranges.get(0).getStart();
    }

    /** Returns the current key, or null while the cursor is suspended. */
    @Nullable
    DecoratedKey getKey() {
        return key;
    }

    /** Returns the current partition, which must be consumed before the next move. */
    UnfilteredRowIterator readPartition() {
        UnfilteredRowIterator partition =
                UnreadableInputException.readInput(inputIndex, () -> source.readPartition(requireNonNull(key)));
        return new WrappingUnfilteredRowIterator() {
            @Override
            public UnfilteredRowIterator wrapped() {
                return partition;
            }

            @Override
            public boolean hasNext() {
                return UnreadableInputException.readInput(inputIndex, partition::hasNext);
            }
        };
    }

    /** Skips the current partition if it is known to equal that of {@code other}, and returns whether it did. */
    boolean skipIfEqual(PartitionCursor other) {
        return source.hasSameEncodedPartition(other.source)
                && UnreadableInputException.readInput(inputIndex, () -> {
                    source.skipPartition();
                    return true;
                });
    }

    void finishReading() throws IOException {
        source.finishReading();
    }

    /** Moves to the next key or suspension. Returns false at the end. */
    boolean moveToNext() {
        return UnreadableInputException.readInput(inputIndex, this::findNextKey);
    }

    private boolean findNextKey() throws IOException {
        if (key == null) {
            source.seekAfter(token);
        }
        int firstRangeIndex = rangeIndex;
        while (true) {
            if (source.getMinNextToken() > token) {
                key = null;
                token = source.getMinNextToken();
                return true;
            }
            key = source.readKey();
            if (key == null) {
                return false;
            }
            token = key.getToken().getLongValue();
            while (token > ranges.get(rangeIndex).getEnd()) {
                if (++rangeIndex == ranges.size()) {
                    return false;
                }
            }
            long rangeStart = ranges.get(rangeIndex).getStart();
            if (rangeIndex != firstRangeIndex && source.isSeekable()) {
                source.suspendReading();
                key = null;
                token = rangeStart;
                return true;
            }
            if (token > rangeStart) {
                return true;
            }
            source.skipPartition();
        }
    }
}
