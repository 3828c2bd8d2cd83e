package io.schemafence.testkit.cluster;

import io.schemafence.manager.certificate.CertificateAuthority;
import io.schemafence.manager.token.Role;
import io.schemafence.manager.token.TokenFile;
import io.schemafence.testkit.process.Unchecked;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Generates the credentials and the schemafence.yaml that a cluster's agents, managers and commands share. */
public final class ClusterConfiguration {
    static final String REPOSITORY_DIRECTORY = "repository";
    static final String TLS_DIRECTORY = "tls";
    private static final String TOKEN_FILE = "admin.token";

    private ClusterConfiguration() {}

    /** Writes into the absolute {@code directory}. Copy it to the same path on each machine of a larger cluster. */
    public static ConfigFile generateConfiguration(
            Path directory, List<String> seedAddresses, List<String> managerAddresses) {
        Path tlsDirectory = directory.resolve(TLS_DIRECTORY);
        Path tokensFile = directory.resolve("tokens.json");
        Unchecked.run(() -> {
            CertificateAuthority authority = CertificateAuthority.create(Files.createDirectories(tlsDirectory));
            authority.issueAgentCertificate(tlsDirectory, CertificateAuthority.DEFAULT_VALIDITY);
            authority.issueManagerCertificate(tlsDirectory, managerAddresses, CertificateAuthority.DEFAULT_VALIDITY);
            new TokenFile(tokensFile).createToken("admin", Role.ADMINISTRATOR, directory.resolve(TOKEN_FILE));
        });
        Map<String, Object> values = new LinkedHashMap<>();
        values.put(
                "repository.uri",
                directory.resolve(REPOSITORY_DIRECTORY).toUri().toString());
        values.put("tls.directory", tlsDirectory.toString());
        values.put("manager.seed_agents", seedAddresses);
        values.put("manager.tokens_file", tokensFile.toString());
        values.put(
                "client.managers",
                managerAddresses.stream()
                        .map(address -> "https://" + address + ":" + ServiceProcess.MANAGER_PORT)
                        .toList());
        values.put("client.token_file", directory.resolve(TOKEN_FILE).toString());
        ConfigFile configFile = new ConfigFile(directory.resolve("schemafence.yaml"));
        configFile.putValues(values);
        return configFile;
    }
}
