package io.schemafence.store.file;

import io.schemafence.store.BlockInputStream;
import io.schemafence.store.ObjectContent;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Reads and writes files in bounded steps, because the JDK keeps a native buffer of the largest step for each thread. */
final class FileTransfers {
    private static final int STEP_SIZE = 256 * 1024;

    private FileTransfers() {}

    /** Writes each read of the content's stream as it arrives, so that paced content stays paced. */
    static void writeContent(ObjectContent content, FileChannel channel) throws IOException {

        try (InputStream input = content.openStream()) {
            byte[] step = new byte[(int) Math.min(STEP_SIZE, content.getLength())];
            int count;
            while ((count = input.read(step, 0, step.length)) > 0) {
                writeBuffer(ByteBuffer.wrap(step, 0, count), channel);
            }
        }
        if (channel.position() != content.getLength()) {
            throw new IOException("The content has " + channel.position() + " bytes instead of " + content.getLength());
        }
    }

    static InputStream openRange(Path file, long offset, long length) throws IOException {
        FileChannel channel = FileChannel.open(file, StandardOpenOption.READ);
        return new BlockInputStream() {
            private long readCount;

            @Override
            protected int readBlock(byte[] target, int targetOffset, int maxCount) throws IOException {
                int stepSize = (int) Math.min(length - readCount, Math.min(maxCount, STEP_SIZE));
                int count = stepSize == 0
                        ? -1
                        : channel.read(ByteBuffer.wrap(target, targetOffset, stepSize), offset + readCount);
                readCount += Math.max(count, 0);
                return count;
            }

            @Override
            public void close() throws IOException {
                channel.close();
            }
        };
    }

    private static void writeBuffer(ByteBuffer buffer, FileChannel channel) throws IOException {
        int position = buffer.position();
        while (position < buffer.limit()) {
            position += channel.write(buffer.slice(position, Math.min(STEP_SIZE, buffer.limit() - position)));
        }
    }
}
