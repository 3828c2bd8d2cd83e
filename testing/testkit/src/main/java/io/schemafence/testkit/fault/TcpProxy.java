package io.schemafence.testkit.fault;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards TCP connections, and can partition them without root access.
 *
 * <p>While blocked it holds the bytes, as a network that drops packets does, and delivers them late when unblocked.
 */
public final class TcpProxy implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TcpProxy.class);

    private final ServerSocket listener;
    private final InetSocketAddress target;
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final AtomicLong bufferCount = new AtomicLong();
    private final AtomicLong uploadedBytes = new AtomicLong();
    private final AtomicLong downloadedBytes = new AtomicLong();
    private final RateLimiter uploadLimiter = RateLimiter.create(Double.MAX_VALUE);
    private boolean blocked;
    private long blockingDownloadBytes = Long.MAX_VALUE;
    private volatile Predicate<Socket> isRefused = client -> false;
    private volatile Duration delay = Duration.ZERO;
    private volatile Supplier<Duration> responseDelay = () -> Duration.ZERO;

    /** Listens on {@code address} and {@code port}; port 0 selects a free one. */
    public TcpProxy(String address, int port, InetSocketAddress target) {
        this.target = target;
        listener = Unchecked.call(() -> new ServerSocket(port, 1024, InetAddress.getByName(address)));
        startThread(this::acceptConnections);
    }

    public URI getHttpEndpoint() {
        return URI.create("http://" + listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort());
    }

    /** Returns the number of buffers received in both directions, which measures the progress of a protocol. */
    public long getBufferCount() {
        return bufferCount.get();
    }

    public synchronized void setBlocked(boolean value) {
        blocked = value;
        blockingDownloadBytes = Long.MAX_VALUE;
        notifyAll();
    }

    /** Blocks once the target has sent {@code byteCount} more bytes, unless {@link #setBlocked} is called first. */
    public synchronized void blockAfterDownload(long byteCount) {
        blockingDownloadBytes = downloadedBytes.get() + byteCount;
    }

    public synchronized boolean isBlocked() {
        return blocked;
    }

    /** Returns the number of bytes that the target has sent. */
    public long getDownloadedBytes() {
        return downloadedBytes.get();
    }

    private synchronized void countDownload(int byteCount) {
        blocked |= downloadedBytes.addAndGet(byteCount) >= blockingDownloadBytes;
    }

    /** Delays each forwarded buffer of at most 64 KiB. */
    public void setDelay(Duration value) {
        delay = value;
    }

    /** Delays the first buffer that the target sends after one of the client's, whatever the sizes of both messages. */
    public void setResponseDelay(Supplier<Duration> value) {
        responseDelay = value;
    }

    /** Limits the bytes per second that all connections together send to the target. */
    public void setUploadRate(double bytesPerSecond) {
        uploadLimiter.setRate(bytesPerSecond);
    }

    /** Returns the number of bytes that have passed the upload rate limit. */
    public long getUploadedBytes() {
        return uploadedBytes.get();
    }

    private void admitUpload(int byteCount) {
        uploadLimiter.acquire(byteCount);
        uploadedBytes.addAndGet(byteCount);
    }

    /** Closes the accepted connections that match {@code filter}, now and in the future. */
    void refuseClients(Predicate<Socket> filter) {
        isRefused = filter;
        sockets.stream()
                .filter(socket -> socket.getLocalPort() == listener.getLocalPort() && filter.test(socket))
                .forEach(socket -> Unchecked.run(socket::close));
    }

    /** Closes the open connections. Bytes that were held are lost. */
    public void closeConnections() {
        sockets.forEach(socket -> Unchecked.run(socket::close));
    }

    @Override
    public void close() {
        Unchecked.run(listener::close);
        closeConnections();
        setBlocked(false);
    }

    private void acceptConnections() throws IOException {
        while (!listener.isClosed()) {
            Socket client = listener.accept();
            startThread(() -> forwardConnection(client));
        }
    }

    private void forwardConnection(Socket client) throws IOException, InterruptedException {
        Socket server = new Socket();
        List<Socket> pair = List.of(client, server);
        sockets.addAll(pair);
        try (client;
                server) {
            if (isRefused.test(client)) {
                return;
            }
            awaitUnblocked();
            server.connect(target);
            AtomicBoolean awaitsResponse = new AtomicBoolean();
            Thread requests = startThread(() -> copyBytes(client, server, byteCount -> {
                awaitsResponse.set(true);
                admitUpload(byteCount);
            }));
            startThread(() -> copyBytes(server, client, byteCount -> {
                        countDownload(byteCount);
                        if (awaitsResponse.getAndSet(false)) {
                            Uninterruptibles.sleepUninterruptibly(responseDelay.get());
                        }
                    }))
                    .join();
            requests.join();
        } finally {
            pair.forEach(sockets::remove);
        }
    }

    private void copyBytes(Socket source, Socket destination, IntConsumer pacer)
            throws IOException, InterruptedException {
        try {
            destination.setTcpNoDelay(true);
            byte[] buffer = new byte[64 * 1024];
            InputStream input = source.getInputStream();
            for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
                bufferCount.incrementAndGet();
                pacer.accept(count);
                TimeUnit.NANOSECONDS.sleep(delay.toNanos());
                awaitUnblocked();
                destination.getOutputStream().write(buffer, 0, count);
            }
        } finally {
            destination.shutdownOutput();
        }
    }

    private synchronized void awaitUnblocked() throws InterruptedException {
        while (blocked) {
            wait();
        }
    }

    private Thread startThread(Unchecked.Action action) {
        Thread thread = new Thread(
                () -> {
                    try {
                        Unchecked.run(action);
                    } catch (UncheckedIOException e) {
                        LOG.debug("Connection to {} ended: {}", target, e.getMessage());
                    }
                },
                "tcp-proxy");
        thread.setDaemon(true);
        thread.start();
        return thread;
    }
}
