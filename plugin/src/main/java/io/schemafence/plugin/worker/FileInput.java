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

    FileInput(InputFiles files, InputFile file, long offset, int bufferSize) {
        super(file.getSize(), offset, (int) Math.min(bufferSize, file.getSize()));
        this.files = files;
        this.file = file;
    }

    /** Opens the file with a buffer that grows with its size, because a merge can have hundreds of small inputs. */
    static FileInput openForScan(InputFiles files, InputFile file, long offset) {
        long bufferSize = Math.min(MAX_SCAN_BUFFER_SIZE, Math.max(MIN_SCAN_BUFFER_SIZE, file.getSize() / 64));
        return new FileInput(files, file, offset, (int) bufferSize);
    }

    @Override
    long fillBuffer(long offset) throws IOException {
        files.readBytes(file, offset, buffer);
        return offset;
    }
}
