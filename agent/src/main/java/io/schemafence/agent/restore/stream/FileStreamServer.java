package io.schemafence.agent.restore.stream;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.schemafence.protocol.plugin.FileStreamChannel;
import java.io.Closeable;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens on an owner-only Unix socket and serves the registered files, one thread per running merge. */
public final class FileStreamServer implements FileStreamChannel.Handler, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(FileStreamServer.class);

    private final Path socketPath;
    private final ServerSocketChannel listener;
    private final ExecutorService threads = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("restore-stream-%d")
            .setDaemon(true)
            .build());
    private final Map<Long, ServedFile> files = new ConcurrentHashMap<>();
    private final SecureRandom random = new SecureRandom();

    /** Creates a socket with a unique name in {@code directory}. */
    public FileStreamServer(Path directory) throws IOException {
        // A socket's path is limited to 107 bytes, so the name is no longer than that of the plugin's socket.
        socketPath = directory.resolve(HexFormat.of().toHexDigits(random.nextLong(), 6) + ".sock");
        listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(UnixDomainSocketAddress.of(socketPath));
        Files.setPosixFilePermissions(socketPath, PosixFilePermissions.fromString("rw-------"));
        threads.execute(this::acceptConnections);
    }

    public Path getSocketPath() {
        return socketPath;
    }

    /** Returns the unguessable ID under which the file is served. */
    public long registerFile(ServedFile file) {
        long streamId = random.nextLong();
        files.put(streamId, file);
        return streamId;
    }

    public void unregisterFile(long streamId) {
        files.remove(streamId);
    }

    @Override
    public void close() throws IOException {
        threads.shutdownNow();
        listener.close();
        Files.deleteIfExists(socketPath);
    }

    private void acceptConnections() {
        try {
            while (true) {
                SocketChannel connection = listener.accept();
                try {
                    threads.execute(() -> serveConnection(connection));
                } catch (RejectedExecutionException e) {
                    connection.close();
                }
            }
        } catch (IOException e) {
            LOG.debug("Stopped listening on {}", socketPath, e);
        }
    }

    private void serveConnection(SocketChannel connection) {
        try (FileStreamChannel channel = new FileStreamChannel(connection)) {
            channel.serveRequests(this);
        } catch (IOException | RejectedExecutionException e) {
            LOG.debug("Closed a file stream; its task reports the failure", e);
        }
    }

    @Override
    public ByteBuffer readBytes(long streamId, long offset, int maxLength) throws IOException {
        return getFile(streamId).readBytes(offset, maxLength);
    }

    @Override
    public void closeStream(long streamId) throws IOException {
        getFile(streamId).finishReading();
    }

    private ServedFile getFile(long streamId) throws IOException {
        ServedFile file = files.get(streamId);
        if (file == null) {
            throw new IOException("No file has the stream ID " + streamId);
        }
        return file;
    }
}
