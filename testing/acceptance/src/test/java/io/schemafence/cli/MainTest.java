package io.schemafence.cli;

import static io.schemafence.cli.InProcessCli.initializeDirectory;
import static io.schemafence.cli.InProcessCli.runCli;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.cli.config.Configuration;
import io.schemafence.cli.config.ServiceConfiguration;
import io.schemafence.manager.schedule.BackupSchedule;
import io.schemafence.manager.settings.ManagerSettings;
import io.schemafence.repository.encryption.Keysets;
import io.schemafence.testkit.process.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

class MainTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            bakup                                    | 2 | invalid_usage         | bakup
            backup --includ                          | 2 | invalid_usage         | --includ
            schedule                                 | 2 | invalid_usage         | subcommand
            cancel ../x                              | 2 | invalid_usage         | is not a backup ID
            backup --include shop                    | 2 | invalid_request       | KEYSPACE.*
            backup --exclude 'shop.cards'            | 2 | invalid_request       | quotes
            rate-limit fast                          | 2 | invalid_request       | is not a rate
            restore latest --rename a=b.c            | 2 | invalid_request       | a=b.c
            restore latest --rename a=b --rename a=c | 2 | invalid_request       | names a twice
            verify latest --sample 200               | 2 | invalid_request       | 200
            list --table orders                      | 2 | invalid_request       | KEYSPACE.TABLE
            bench small --set agent.rate=1           | 2 | invalid_request       | unknown key agent.rate
            bench small --set retention.last=many    | 2 | invalid_request       | --set: retention.last
            bench small --set port=1                 | 2 | invalid_request       | unknown key port
            expire                                   | 2 | confirmation_required | --yes
            restore latest --replace                 | 2 | confirmation_required | --yes
            show latest                              | 1 | not_found             | no restorable backup
            show 20270108T020000Z-7f3a9c             | 1 | not_found             | does not exist
            """)
    void printsOneJsonDocumentOnFailure(String arguments, int exitCode, String reasonCode, String reason) {
        Path configFile = initializeDirectory(directory, "node.invalid");
        InProcessCli.createRepository(Configuration.load(configFile));
        Stream<?> options = Stream.of("--json", "--config", configFile);
        CommandResult result =
                runCli(Stream.concat(Stream.of(arguments.split(" ")), options).toArray());
        assertThat(result.exitCode()).isEqualTo(exitCode);
        assertThat(result.parseJson().path("reason_code").asText()).isEqualTo(reasonCode);
        assertThat(result.parseJson().path("reason").asText()).contains(reason);
        assertThat(result.stderr()).contains(reason);
    }

    @Test
    void acceptsGlobalOptionsOnEitherSideOfCommand() {
        Path configFile = initializeDirectory(directory, "node.invalid");
        assertThat(runCli("--config", configFile, "--json", "token", "list")
                        .parseJson()
                        .path(0)
                        .path("name")
                        .asText())
                .isEqualTo("admin");
        assertThat(runCli("token", "--json", "list", "--config=" + configFile).parseJson())
                .hasSize(1);
    }

    @Test
    void reportsMissingConfigurationAndInvalidSchedule() throws IOException {
        CommandResult missing = runCli("list", "--config", directory.resolve("absent.yaml"));
        assertThat(missing.exitCode()).isEqualTo(2);
        assertThat(missing.stdout()).isEmpty();
        assertThat(missing.stderr()).contains("absent.yaml: no such file", "schemafence init");

        Path configFile = initializeDirectory(directory, "node.invalid");
        Files.writeString(configFile, Files.readString(configFile).replace("0 * * * *", "61 * * * *"));
        int line = Files.readAllLines(configFile).indexOf("    cron: \"61 * * * *\"") + 1;
        assertThat(runCli("config", "check", "--config", configFile).stderr()).contains("line " + line + ":", "61");
    }

    @Test
    void initKeepsArgumentsAsTextAndOverwritesNothing() throws IOException {
        Path repository = directory.resolve("a \"b\": #c $1");
        Object[] arguments = {
            "init",
            "--directory",
            directory,
            "--repository",
            repository,
            "--seed-agent",
            "a.invalid,b.invalid:9",
            "--encrypt"
        };
        runCli(arguments).requireSuccess();
        Configuration configuration = Configuration.load(directory.resolve("schemafence.yaml"));
        ManagerSettings settings =
                new ServiceConfiguration(configuration, Optional.of("192.0.2.1")).getManagerSettings();
        assertThat(Path.of(settings.repository().uri())).isEqualTo(repository);
        assertThat(settings.agents().seeds()).containsExactly("a.invalid", "b.invalid:9");
        assertThat(settings.schedules()).extracting(BackupSchedule::cron).containsExactly("0 * * * *");
        for (String secret : List.of(
                "admin.token", "encryption-key.json", "tls/ca-key.pem", "tls/agent-key.pem", "tls/manager-key.pem")) {
            assertThat(Files.getPosixFilePermissions(directory.resolve(secret)))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
        String key = Files.readString(settings.repository().encryptionKeyFile());
        assertThat(runCli(arguments).exitCode()).isEqualTo(1);
        assertThat(settings.repository().encryptionKeyFile()).hasContent(key);
    }

    @Test
    void initUsesExistingEncryptionKeyOnlyIfItIsValid() throws IOException {
        Object[] arguments = {
            "init",
            "--directory",
            directory,
            "--repository",
            directory.resolve("repository"),
            "--seed-agent",
            "a.invalid",
            "--encrypt"
        };
        Path keyFile = Files.writeString(directory.resolve("encryption-key.json"), "invalid");
        assertThat(runCli(arguments).stderr()).contains("is not a Tink keyset");
        assertThat(directory.resolve("tls")).doesNotExist();

        Files.delete(keyFile);
        Keysets.createKeyFile(keyFile);
        String key = Files.readString(keyFile);
        runCli(arguments).requireSuccess();

        assertThat(Configuration.load(directory.resolve("schemafence.yaml")).getEncryptionKeyFile())
                .hasContent(key);
    }

    @Test
    void revocationWithoutManagerUrlsIsIncomplete() throws IOException {
        Path configFile = initializeDirectory(directory, "node.invalid");
        Files.writeString(configFile, Files.readString(configFile).replaceAll("(?m)^client:.*\\n( .*\\n)*", ""));
        CommandResult result = runCli("token", "revoke", "admin", "--json", "--config", configFile);
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.parseJson().path("reason").asText()).contains("was removed", "client.managers is not set");
    }

    @Test
    void initWritesNothingForInvalidArgument() {
        assertThat(runCli("init", "--directory", directory, "--repository", "gs://bucket", "--seed-agent", "a.invalid")
                        .exitCode())
                .isEqualTo(2);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void documentsAndCompletesEveryOption() throws IOException {
        List<String> names = Subcommands.getNames().stream()
                .filter(name -> !Set.of("local", "demo", "bench").contains(name))
                .toList();
        List<String> words =
                listCommandsAndOptions(Main.createCommandLine(null, names)).toList();
        assertThat(words).contains("adopt", "--read-data");
        assertThat(InProcessCli.readManualPage("cli.md")).contains(words);
        assertThat(runCli("--help").requireSuccess().stdout()).contains(Subcommands.getNames());
        assertThat(runCli("completion").stdout()).contains(words);
    }

    private static Stream<String> listCommandsAndOptions(CommandLine command) {
        return Stream.of(
                        Stream.of(command.getCommandName()),
                        command.getCommandSpec().options().stream().map(OptionSpec::longestName),
                        command.getSubcommands().values().stream().flatMap(MainTest::listCommandsAndOptions))
                .flatMap(Function.identity());
    }
}
