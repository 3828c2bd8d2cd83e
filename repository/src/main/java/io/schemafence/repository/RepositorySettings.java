package io.schemafence.repository;

import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.repository.encryption.EncryptingObjectStore;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.s3.S3Settings;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where a repository is and how it is protected.
 *
 * @param uri {@code file:///path} or {@code s3://bucket/prefix}
 * @param s3 ignored for a directory
 * @param encryptionKeyFile a Tink keyset for client-side encryption, or null for an unencrypted repository
 */
public record RepositorySettings(
        URI uri, S3Settings s3, @Nullable Path encryptionKeyFile) {
    public RepositorySettings {
        if (uri.getRawAuthority() != null && uri.getRawAuthority().contains("@")) {
            throw new InvalidInputException("repository uri must not contain credentials");
        }
        boolean isDirectory = "file".equals(uri.getScheme()) && uri.getAuthority() == null && !uri.isOpaque();
        boolean isBucket = "s3".equals(uri.getScheme()) && uri.getAuthority() != null && uri.getPort() < 0;
        if (!(isDirectory || isBucket) || uri.getQuery() != null || uri.getFragment() != null) {
            throw new InvalidInputException("repository uri must be file:///path or s3://bucket/prefix, but is " + uri);
        }
    }

    /** Returns the repository's address. It includes the endpoint, since a replica on another server may have the same URI. */
    public String formatLocation() {
        String path = uri.normalize().getPath().replaceFirst("/+$", "");
        URI endpoint = s3.endpoint();
        return uri.getScheme().equals("file")
                ? "file://" + path
                : "s3://" + uri.getAuthority() + path
                        + (endpoint == null
                                ? ""
                                : " at " + endpoint.getHost()
                                        + (endpoint.getPort() < 0 ? "" : ":" + endpoint.getPort()));
    }

    /** Returns the settings of an unencrypted repository in a directory. */
    public static RepositorySettings forDirectory(Path directory) {
        return new RepositorySettings(directory.toAbsolutePath().toUri(), S3Settings.DEFAULT, null);
    }

    /** Returns {@code store} with the repository's encryption, if it has any. */
    public ObjectStore applyEncryption(ObjectStore store) {
        return encryptionKeyFile == null ? store : new EncryptingObjectStore(store, encryptionKeyFile);
    }
}
