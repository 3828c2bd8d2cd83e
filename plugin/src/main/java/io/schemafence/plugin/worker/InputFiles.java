package io.schemafence.plugin.worker;

import io.schemafence.protocol.plugin.FileStreamChannel;
import io.schemafence.protocol.plugin.InputFile;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the local and streamed files of one request. Not thread-safe. */
final class InputFiles implements Closeable {
    private final String socketPath;
    private final Map<String, FileChannel> localFiles = new HashMap<>();
    private @Nullable FileStreamChannel streams;

    InputFiles(String socketPath) {
        this.socketPath = socketPath;
    }

    /** Reads at least one byte into {@code destination}. {@code offset} must be less than the file's size. */
    void readBytes(InputFile file, long offset, ByteBuffer destination) throws IOException {
        if (offset < 0) {
            throw new IOException("Cannot read a saved file at offset " + offset);
        } else if (file.hasContent()) {
            int end = (int) Math.min(file.getSize(), offset + destination.remaining());
            file.getContent().substring((int) offset, end).copyTo(destination);
        } else if (file.hasStreamId()) {
            if (streams == null) {
                streams = new FileStreamChannel(SocketChannel.open(UnixDomainSocketAddress.of(socketPath)));
            }
            streams.readBytes(file.getStreamId(), offset, destination);
        } else if (openLocalFile(file.getPath()).read(destination, offset) < 0) {
            throw new EOFException(file.getPath() + " is shorter than " + file.getSize() + " bytes");
        }
    }

    /** Lets the agent free its buffers of a file that will not be read again. */
    void releaseFile(InputFile file) throws IOException {
        if (streams != null && file.hasStreamId()) {
            streams.closeStream(file.getStreamId());
        }
    }

    private FileChannel openLocalFile(String path) throws IOException {
        FileChannel channel = localFiles.get(path);
        if (channel == null) {
            channel = FileChannel.open(Path.of(path));
            localFiles.put(path, channel);
        }
        return channel;
    }

    @Override
    public void close() throws IOException {
        for (FileChannel channel : localFiles.values()) {
            channel.close();
        }
        if (streams != null) {
            streams.close();
        }
    }
}
