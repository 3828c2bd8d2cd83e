package io.schemafence.cli.config;

import io.schemafence.manager.api.ApiException;
import io.schemafence.manager.certificate.CertificateAuthority;
import io.schemafence.manager.token.TokenFile;
import io.schemafence.protocol.tls.MutualTls;
import io.schemafence.protocol.tls.TlsFiles;
import io.schemafence.repository.encryption.Keysets;
import io.schemafence.store.StoreException;
import io.schemafence.store.s3.S3Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Checks the files that a configuration names, by loading them as the services do. */
public final class ReferencedFiles {
    private ReferencedFiles() {}

    /**
     * Checks the files that every host needs, and those of each role whose certificate or key is on this host.
     *
     * @throws ConfigurationException if one is missing, unreadable or invalid
     */
    public static void checkFiles(Configuration configuration) {
        ConfigValues values = configuration.getValues();
        ServiceConfiguration services = new ServiceConfiguration(configuration, Optional.empty());
        values.find(ConfigKeys.ENCRYPTION_KEY_FILE).ifPresent(file -> {
            values.readSecret(ConfigKeys.ENCRYPTION_KEY_FILE, file);
            checkLoading(values, ConfigKeys.ENCRYPTION_KEY_FILE, () -> Keysets.checkKeyFile(file));
        });
        values.find(ConfigKeys.S3_CA_FILE)
                .ifPresent(
                        file -> checkLoading(values, ConfigKeys.S3_CA_FILE, () -> S3Transport.loadTrustManagers(file)));
        if (values.find(ConfigKeys.TLS_DIRECTORY).isPresent()) {
            checkLoading(
                    values,
                    ConfigKeys.TLS_DIRECTORY,
                    () -> CertificateAuthority.readCertificate(configuration.getTrustedCertificates()));
        }
        Stream.of("agent", "manager")
                .map(services::getTlsFiles)
                .filter(ReferencedFiles::isInstalled)
                .forEach(files -> checkLoading(
                        values,
                        ConfigKeys.TLS_DIRECTORY,
                        () -> MutualTls.load(files).close()));
        if (isInstalled(services.getTlsFiles("manager"))) {
            values.readSecret(ConfigKeys.TOKENS_FILE, configuration.getTokensFile());
            checkLoading(values, ConfigKeys.TOKENS_FILE, new TokenFile(configuration.getTokensFile())::listTokens);
        } else if (isInstalled(services.getTlsFiles("agent"))) {
            // The host that ran init has the agents' certificate too, but no cassandra.yaml.
            services.getAgentSettings(Optional.empty());
        }
    }

    private interface FileLoader {
        void loadFile() throws IOException;
    }

    private static boolean isInstalled(TlsFiles files) {
        return Files.exists(files.certificate()) || Files.exists(files.privateKey());
    }

    private static void checkLoading(ConfigValues values, ConfigKey<Path> key, FileLoader loader) {
        try {
            loader.loadFile();
        } catch (IOException e) {
            throw values.createError(key, ApiException.describeIoFailure(e));
        } catch (StoreException | IllegalArgumentException e) {
            throw values.createError(key, String.valueOf(e.getMessage()));
        }
    }
}
