package io.schemafence.cli.setup;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.config.Configuration;
import io.schemafence.cli.config.ConfigurationException;
import io.schemafence.cli.output.Formats;
import io.schemafence.manager.api.ApiJson;
import io.schemafence.manager.certificate.CertificateAuthority;
import io.schemafence.manager.token.Role;
import io.schemafence.manager.token.TokenFile;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.repository.encryption.Keysets;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = "Create the configuration, the certificates and an administrator token.",
        sortOptions = false)
final class InitCommand extends Subcommand {
    @Option(
            names = "--repository",
            paramLabel = "URI",
            required = true,
            description = "s3://bucket/prefix, or file:///path on a shared file system.")
    String repositoryUri = "";

    @Option(
            names = {"--seed-agent", "--seed"},
            paramLabel = "HOST",
            split = ",",
            required = true,
            description = "A Cassandra node. Name two or three; the others are discovered.")
    List<String> seedAgents = new ArrayList<>();

    @Option(
            names = "--manager",
            paramLabel = "HOST",
            split = ",",
            defaultValue = "localhost",
            description = "Each host that runs a manager (default: localhost).")
    List<String> managerHosts = new ArrayList<>();

    @Option(
            names = "--directory",
            paramLabel = "DIR",
            description = "Write DIR/schemafence.yaml instead of the file that --config names.")
    @Nullable
    Path directory;

    @Option(
            names = "--cassandra-config",
            paramLabel = "FILE",
            description = "Where the nodes have cassandra.yaml (default: /etc/cassandra/cassandra.yaml).")
    @Nullable
    Path cassandraConfig;

    @Option(names = "--s3-endpoint", paramLabel = "URL", description = "An S3-compatible server.")
    @Nullable
    String s3Endpoint;

    @Option(names = "--s3-region", paramLabel = "REGION", description = "The bucket's region.")
    @Nullable
    String s3Region;

    /**
     * Hides the data from anyone who can read the store. It is off because a lost key loses every backup. Turn it on
     * once a copy of the key can be kept outside the cluster (journal/encryption.md).
     */
    @Option(
            names = "--encrypt",
            description = "Turn on client-side encryption, with a new key unless encryption-key.json exists.")
    boolean encrypt;

    @Override
    public Integer call() throws IOException {
        Path configFile = (directory == null ? getConfigFile() : directory.resolve("schemafence.yaml"))
                .toAbsolutePath()
                .normalize();
        String content = renderTemplate();
        Configuration configuration = parseConfiguration(configFile, content);
        Path keyFile = configuration.getRepositorySettings().encryptionKeyFile();
        for (Path file : List.of(
                configFile,
                configuration.getTlsDirectory(),
                configuration.getTokensFile(),
                configuration.getClientTokenFile())) {
            if (Files.exists(file)) {
                throw new FileAlreadyExistsException("init overwrites nothing: " + file);
            }
        }
        if (keyFile != null && Files.exists(keyFile)) {
            Keysets.checkKeyFile(keyFile);
        }
        Files.createDirectories(configuration.getTlsDirectory());
        CertificateCommand.issueCertificates(
                CertificateAuthority.create(configuration.getTlsDirectory()),
                configuration,
                CertificateAuthority.DEFAULT_VALIDITY);
        new TokenFile(configuration.getTokensFile())
                .createToken("admin", Role.ADMINISTRATOR, configuration.getClientTokenFile());
        if (keyFile != null && !Files.exists(keyFile)) {
            Keysets.createKeyFile(keyFile);
        }
        Files.writeString(configFile, content, StandardOpenOption.CREATE_NEW);
        getOutput().printResult(describeFiles(configFile, keyFile), InitCommand::renderInstructions);
        return ExitCode.SUCCESS;
    }

    /** The paths in the lists are relative to the directory of {@code configFile}. */
    record CreatedFiles(
            Path configFile,
            List<String> agentFiles,
            List<String> managerFiles,
            @Nullable Path encryptionKeyFile) {}

    private static Configuration parseConfiguration(Path configFile, String content) {
        try {
            Configuration configuration = Configuration.parse(configFile, content);
            configuration.getRepositorySettings();
            return configuration;
        } catch (ConfigurationException e) {
            throw new InvalidInputException(e.getProblem(), e);
        }
    }

    /** Sets and uncomments lines of the example file. A JSON string is also a YAML string, so values stay text. */
    private String renderTemplate() throws IOException {
        Map<String, @Nullable Object> values = new LinkedHashMap<>();
        values.put("uri", repositoryUri);
        values.put("seed_agents", seedAgents);
        values.put("managers", managerHosts);
        values.put("cassandra_config", cassandraConfig == null ? null : cassandraConfig.toAbsolutePath());
        values.put("endpoint", s3Endpoint);
        values.put("region", s3Region);
        values.put("encryption_key_file", encrypt ? "encryption-key.json" : null);
        String template = Resources.toString(
                Resources.getResource(InitCommand.class, "schemafence.yaml"), StandardCharsets.UTF_8);
        return Pattern.compile("(?m)^( +)#?(\\w+): .*$").matcher(template).replaceAll(line -> {
            Object value = values.get(line.group(2));
            return Matcher.quoteReplacement(
                    value == null ? line.group() : line.group(1) + line.group(2) + ": " + ApiJson.toTree(value));
        });
    }

    private static CreatedFiles describeFiles(Path configFile, @Nullable Path keyFile) {
        List<String> sharedFiles = Stream.concat(Stream.of(configFile), Stream.ofNullable(keyFile))
                .map(file -> String.valueOf(file.getFileName()))
                .toList();
        return new CreatedFiles(
                configFile,
                Stream.concat(sharedFiles.stream(), Stream.of("tls/ca.pem", "tls/agent.pem", "tls/agent-key.pem"))
                        .toList(),
                Stream.concat(
                                sharedFiles.stream(),
                                Stream.of("tls/ca.pem", "tls/manager.pem", "tls/manager-key.pem", "tokens"))
                        .toList(),
                keyFile);
    }

    private static String renderInstructions(JsonNode files) {
        return "Created " + files.path("config_file").asText() + " with its credentials. Next:\n"
                + "1. Copy only these files to each Cassandra node, and run 'schemafence agent' as Cassandra's user:\n     "
                + Formats.formatValue(files.path("agent_files"))
                + "\n2. Run 'schemafence manager' here. Any further manager needs:\n     "
                + Formats.formatValue(files.path("manager_files"))
                + "\n3. Run 'schemafence backup', 'schemafence verify latest' and 'schemafence status'."
                + (files.hasNonNull("encryption_key_file")
                        ? "\n"
                                + KeyCommand.describeKeyRisk(
                                        files.path("encryption_key_file").asText())
                        : "");
    }
}
