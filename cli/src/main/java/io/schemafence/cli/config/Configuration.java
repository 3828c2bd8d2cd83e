package io.schemafence.cli.config;

import io.schemafence.cli.client.ClientSettings;
import io.schemafence.manager.api.ApiException;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.store.s3.S3Settings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The one configuration file of managers, agents and commands.
 *
 * <p>Loading checks every key and the form of every value. Required keys, referenced files and rules between values
 * are checked when a component's settings are requested, so each host needs only its own part. Every method throws
 * {@link ConfigurationException}.
 */
public final class Configuration {
    private final ConfigValues values;

    private Configuration(ConfigValues values) {
        this.values = values;
    }

    public static Configuration load(Path file) {
        try (InputStream content = Files.newInputStream(file)) {
            return new Configuration(ConfigParser.parseContent(file.toAbsolutePath(), content));
        } catch (IOException e) {
            throw new ConfigurationException("Cannot read the configuration " + ApiException.describeIoFailure(e)
                    + ". Name it with --config or SCHEMAFENCE_CONFIG, or create it with 'schemafence init'");
        }
    }

    /** Parses {@code content} as if {@code file} held it. */
    public static Configuration parse(Path file, String content) {
        return new Configuration(ConfigParser.parseContent(
                file.toAbsolutePath(), new ByteArrayInputStream(content.getBytes(StandardCharsets.UTF_8))));
    }

    public Path getTlsDirectory() {
        return values.getPath(ConfigKeys.TLS_DIRECTORY, "tls");
    }

    /** Returns the file with the hashes of the tokens that managers accept. */
    public Path getTokensFile() {
        return values.getPath(ConfigKeys.TOKENS_FILE, "tokens");
    }

    /** Returns the file with the token that commands send. */
    public Path getClientTokenFile() {
        return values.getPath(ConfigKeys.TOKEN_FILE, "admin.token");
    }

    /** Returns the values that the file sets, by key path. Secrets appear only as the paths of their files. */
    public Map<String, Object> toMap() {
        return values.toMap();
    }

    public boolean hasSection(String name) {
        return toMap().keySet().stream().anyMatch(path -> (path + ".").startsWith(name + "."));
    }

    public Path getTrustedCertificates() {
        return getTlsDirectory().resolve("ca.pem");
    }

    public Path getEncryptionKeyFile() {
        return values.require(ConfigKeys.ENCRYPTION_KEY_FILE);
    }

    public List<URI> getManagerUrls() {
        return values.getList(ConfigKeys.MANAGER_URLS);
    }

    /** {@code SCHEMAFENCE_TOKEN} takes precedence over the token file. */
    public ClientSettings getClientSettings() {
        List<URI> managers = values.requireList(ConfigKeys.MANAGER_URLS);
        String variable = System.getenv("SCHEMAFENCE_TOKEN");
        String token =
                variable == null ? values.readSecret(ConfigKeys.TOKEN_FILE, getClientTokenFile()) : variable.strip();
        return values.buildSettings("client", () -> new ClientSettings(managers, getTrustedCertificates(), token));
    }

    public RepositorySettings getRepositorySettings() {
        return values.buildSettings(
                "repository",
                () -> new RepositorySettings(
                        values.require(ConfigKeys.REPOSITORY_URI),
                        getS3Settings(),
                        values.find(ConfigKeys.ENCRYPTION_KEY_FILE).orElse(null)));
    }

    ConfigValues getValues() {
        return values;
    }

    private S3Settings getS3Settings() {
        boolean hasStaticKey = values.find(ConfigKeys.S3_ACCESS_KEY_ID).isPresent()
                || values.find(ConfigKeys.S3_SECRET_FILE).isPresent();
        S3Settings.Credentials credentials = hasStaticKey
                ? new S3Settings.Credentials(
                        values.require(ConfigKeys.S3_ACCESS_KEY_ID),
                        values.readSecret(ConfigKeys.S3_SECRET_FILE, values.require(ConfigKeys.S3_SECRET_FILE)))
                : null;
        return new S3Settings(
                values.find(ConfigKeys.S3_ENDPOINT).orElse(null),
                values.find(ConfigKeys.S3_REGION).orElse(null),
                credentials,
                values.find(ConfigKeys.S3_STORAGE_CLASS).orElse(null),
                values.find(ConfigKeys.S3_ENCRYPTION).orElse(null),
                values.find(ConfigKeys.S3_KMS_KEY_ID).orElse(null),
                values.find(ConfigKeys.S3_CA_FILE).orElse(null));
    }
}
