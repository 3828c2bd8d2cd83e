package io.schemafence.agent.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.plugin.EntryNames;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** A 128-bit identity of one version of a file, or of an entry's files together. It is derived without reading them. */
public record Fingerprint(long high, long low) {
    private static final int LENGTH = 16;

    public static Fingerprint compute(Consumer<Hasher> input) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        input.accept(hasher);
        ByteBuffer bytes = ByteBuffer.wrap(hasher.hash().asBytes());
        return new Fingerprint(bytes.getLong(), bytes.getLong());
    }

    /** Returns the fingerprint of an entry from those of its files, in order. */
    public static Fingerprint combine(List<Fingerprint> files) {
        return compute(hasher -> files.forEach(file -> hasher.putLong(file.high).putLong(file.low)));
    }

    /** Returns what all versions of an entry have in common, and what a reused SSTable name has in common with them. */
    public static long hashName(DataEntry entry) {
        return EntryNames.hashName(entry.getTableId(), entry.getIndexName(), entry.getName());
    }

    public static Fingerprint fromBytes(ByteString bytes) {
        checkArgument(bytes.size() == LENGTH, "a fingerprint has %s bytes, expected %s", bytes.size(), LENGTH);
        ByteBuffer buffer = bytes.asReadOnlyByteBuffer();
        return new Fingerprint(buffer.getLong(), buffer.getLong());
    }

    public ByteString toBytes() {
        return ByteString.copyFrom(
                ByteBuffer.allocate(LENGTH).putLong(high).putLong(low).array());
    }
}
