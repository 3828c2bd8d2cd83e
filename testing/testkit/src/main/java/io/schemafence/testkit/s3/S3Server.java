package io.schemafence.testkit.s3;

import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.process.ManagedProcess;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Random;

/** An S3 server with one bucket and fixed credentials. Call {@link #start}; a restart keeps the objects and the port. */
public abstract class S3Server extends ManagedProcess implements AutoCloseable {
    public static final String BUCKET = "backups";
    public static final String REGION = "us-east-1";
    public static final String ACCESS_KEY = "test-access-key";
    public static final String SECRET_KEY = "test-secret-key";

    private static final String DATA_DIRECTORY = "data";

    private final URI endpoint;

    S3Server(String name, Path directory, String address) {
        super(name + " " + address, directory.toAbsolutePath());
        endpoint = URI.create("http://" + address + ":" + selectPort(address));
    }

    /** MinIO also binds 127.0.0.1, so the port is free there too. The range is below the ephemeral ports. */
    private static int selectPort(String address) {
        return new Random()
                .ints(100, 20_000, 32_000)
                .filter(port -> canBind(address, port) && canBind("127.0.0.1", port))
                .findFirst()
                .orElseThrow();
    }

    private static boolean canBind(String address, int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getByName(address))) {
            return socket.isBound();
        } catch (IOException e) {
            return false;
        }
    }

    public final URI getEndpoint() {
        return endpoint;
    }

    public final URI getRepositoryUri(String prefix) {
        return URI.create("s3://" + BUCKET + "/" + prefix);
    }

    /** Returns the AWS variables that a client process needs. */
    public final Map<String, String> getClientEnvironment() {
        return Map.of(
                "AWS_ACCESS_KEY_ID",
                ACCESS_KEY,
                "AWS_SECRET_ACCESS_KEY",
                SECRET_KEY,
                "AWS_REGION",
                REGION,
                "AWS_EC2_METADATA_DISABLED",
                "true");
    }

    /** Points {@code cluster} at the repository with {@code prefix} on this server. */
    public final ClusterSettings.Builder configureCluster(ClusterSettings.Builder cluster, String prefix) {
        return cluster.repository(getRepositoryUri(prefix)).s3Endpoint(endpoint).putEnvironment(getClientEnvironment());
    }

    public final Path getBucketDirectory() {
        return getDirectory().resolve(DATA_DIRECTORY).resolve(BUCKET);
    }

    /** Both servers take each subdirectory of the returned directory as a bucket. */
    final Path createDataDirectory() throws IOException {
        Path dataDirectory = getDirectory().resolve(DATA_DIRECTORY);
        // S3Proxy serves a world-readable directory to anonymous clients.
        Files.createDirectories(
                dataDirectory.resolve(BUCKET),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        return dataDirectory;
    }

    @Override
    protected final boolean isReady() {
        try {
            HttpURLConnection connection =
                    (HttpURLConnection) endpoint.resolve("/" + BUCKET).toURL().openConnection(Proxy.NO_PROXY);
            try {
                return connection.getResponseCode() == HttpURLConnection.HTTP_FORBIDDEN;
            } finally {
                connection.disconnect();
            }
        } catch (IOException e) {
            return false;
        }
    }

    @Override
    public final void close() {
        kill();
    }
}
