package io.schemafence.agent.validation;

import com.google.common.io.CountingInputStream;
import io.schemafence.agent.source.SourceFile;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;

/** Reads an SSTable component from its start, and tracks the offset and the CRC-32 of what it has read or skipped. */
final class ComponentInput extends DataInputStream {
    private final CountingInputStream counter;
    private final CRC32 crc;

    private ComponentInput(CountingInputStream counter, CRC32 crc) {
        super(new CheckedInputStream(counter, crc));
        this.counter = counter;
        this.crc = crc;
    }

    static ComponentInput open(SourceFile file) throws IOException {
        return new ComponentInput(
                new CountingInputStream(new BufferedInputStream(Files.newInputStream(file.path()))), new CRC32());
    }

    long getOffset() {
        return counter.getCount();
    }

    int getChecksum() {
        return (int) crc.getValue();
    }

    void resetChecksum() {
        crc.reset();
    }

    /** Reads a stored CRC-32 without adding it to the checksum, and returns whether the two are equal. */
    boolean matchesStoredChecksum() throws IOException {
        return new DataInputStream(counter).readInt() == getChecksum();
    }
}
