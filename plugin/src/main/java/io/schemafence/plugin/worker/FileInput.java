package io.schemafence.plugin.worker;

import io.schemafence.protocol.plugin.InputFile;
import java.io.IOException;

/** The bytes of a local or streamed file, from an offset. */
final class FileInput extends PositionedInput {
    static final int LOOKUP_BUFFER_SIZE = 4096;
    private static final int MIN_SCAN_BUFFER_SIZE = 16 * 1024;
    private static final int MAX_SCAN_BUFFER_SIZE = 128 * 1024;

    private final InputFiles files;
    private final InputFile file;
    private final long endOffset;

    FileInput(InputFiles files, InputFile file, long offset, int bufferSize) {
        this(files, file, offset, file.getSize(), bufferSize);
    }

    private FileInput(InputFiles files, InputFile file, long offset, long endOffset, int bufferSize) {
        super(endOffset, offset, (int) Math.min(bufferSize, endOffset));
        this.endOffset = endOffset;
        this.files = files;
        this.file = file;
    }

    /** Opens the file with a buffer that grows with its size, because a merge can have hundreds of small inputs. */
    static FileInput openForScan(InputFiles files, InputFile file, long offset) {
        long bufferSize = Math.min(MAX_SCAN_BUFFER_SIZE, Math.max(MIN_SCAN_BUFFER_SIZE, file.getSize() / 64));
        return new FileInput(files, file, offset, (int) bufferSize);
    }

    /** Opens a part of the file, and never reads beyond it. */
    static FileInput openRegion(InputFiles files, InputFile file, long offset, int length) {
        return new FileInput(files, file, offset, offset + length, Math.min(MAX_SCAN_BUFFER_SIZE, length));
    }

    @Override
    long fillBuffer(long offset) throws IOException {
        files.readBytes(file, offset, buffer.limit((int) Math.min(buffer.capacity(), endOffset - offset)));
        return offset;
    }
}
