package io.schemafence.cli.config;

import io.schemafence.manager.api.ApiException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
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
}
