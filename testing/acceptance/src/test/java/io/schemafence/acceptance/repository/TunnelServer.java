package io.schemafence.acceptance.repository;

import io.grpc.util.CertificateUtils;
import io.schemafence.manager.certificate.CertificateAuthority;
import io.schemafence.protocol.tls.TlsFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import javax.net.ServerSocketFactory;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** Forwards every connection to one fixed target, after it has terminated TLS or answered an HTTP CONNECT. */
final class TunnelServer implements AutoCloseable {
    private final ServerSocket listener;
    private final URI target;
    private final boolean expectsConnect;
    private final List<String> connectLines = new CopyOnWriteArrayList<>();

    private TunnelServer(ServerSocketFactory factory, String address, URI target, boolean expectsConnect)
            throws IOException {
        this.listener = factory.createServerSocket(0, 128, InetAddress.getByName(address));
        this.target = target;
        this.expectsConnect = expectsConnect;
        startThread(this::acceptConnections);
    }

    static TunnelServer startConnectProxy(String address, URI target) throws IOException {
        return new TunnelServer(ServerSocketFactory.getDefault(), address, target, true);
    }

    static TunnelServer startTlsTerminator(String address, TlsFiles files, URI target)
            throws IOException, GeneralSecurityException {
        char[] password = "test".toCharArray();
        KeyStore keys = KeyStore.getInstance(KeyStore.getDefaultType());
        keys.load(null, null);
        try (InputStream key = Files.newInputStream(files.privateKey())) {
            Certificate[] chain = {CertificateAuthority.readCertificate(files.certificate())};
            keys.setKeyEntry("server", CertificateUtils.getPrivateKey(key), password, chain);
        }
        KeyManagerFactory keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keyManagers.init(keys, password);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keyManagers.getKeyManagers(), null, null);
        return new TunnelServer(context.getServerSocketFactory(), address, target, false);
    }

    URI getEndpoint() {
        return URI.create((expectsConnect ? "http://" : "https://")
                + listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort());
    }

    /** Returns the request lines and header lines of all CONNECT requests. */
    List<String> getConnectLines() {
        return connectLines;
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private boolean acceptConnections() throws IOException {
        while (!listener.isClosed()) {
            Socket client = listener.accept();
            startThread(() -> forwardConnection(client));
        }
        return true;
    }

    private long forwardConnection(Socket client) throws IOException {
        if (expectsConnect) {
            // The client sends nothing more before the answer, so the reader buffers no byte of the tunnel.
            new BufferedReader(new InputStreamReader(client.getInputStream(), StandardCharsets.US_ASCII))
                    .lines()
                    .takeWhile(line -> !line.isEmpty())
                    .forEach(connectLines::add);
            client.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
        }
        Socket server = new Socket(target.getHost(), target.getPort());
        startThread(() -> copyBytes(server, client));
        return copyBytes(client, server);
    }

    private static long copyBytes(Socket source, Socket destination) throws IOException {
        try (source;
                destination) {
            destination.setTcpNoDelay(true);
            return source.getInputStream().transferTo(destination.getOutputStream());
        }
    }

    /** The task's exception is dropped: each task ends with one when its peer disconnects. */
    private static void startThread(Callable<?> task) {
        Thread thread = new Thread(new FutureTask<>(task), "tunnel");
        thread.setDaemon(true);
        thread.start();
    }
}
