package io.schemafence.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigParserTest {
    private static final Path FILE = Path.of("/etc/example/schemafence.yaml");
    private static final String SAMPLE = """
            repository:
              uri: s3://bucket/prefix
              encryption_key_file: keys/key.json
            manager: {seed_agents: node1, port: 08480}
            backup:
              deadline: 1h 30m
            schedules:
              - &hourly {name: hourly, cron: "0 * * * *"}
              - <<: *hourly
                name: no
            client:
              managers: [backup1, "https://[::1]:9/"]
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            repository:;  url: s3://a                       | line 2: unknown key repository.url; expected one of [uri,
            tls: {};retentoin:;  last: 1                    | line 2: unknown key retentoin
            retention:;  last: 1;  last: 2                  | line 3: duplicate key retention.last
            retention:;  last: 1;  daily:                   | line 3: retention.daily has no value
            schedules:;- name: a;  exclude:                 | line 3: schedules.exclude has no value
            schedules:                                      | line 1: schedules has no value
            retention:;  last: -1                           | line 2: retention.last: '-1' is not an integer
            backup:;  deadline: 30                          | line 2: backup.deadline: '30' is not a duration
            manager:;  port: 70000                          | line 2: manager.port: '70000' is not a port
            manager:;  port: [1]                            | line 2: manager.port must be a single value
            manager:;  seed_agents: a, b                    | line 2: manager.seed_agents: 'a, b' is not HOST
            client:;  managers:;  - a;  - http://b          | line 4: client.managers: 'http://b' is not a URL
            schedules:;- name: a;  time_zone: Mars/Base     | line 3: schedules.time_zone: 'Mars/Base' is not a time zone
            schedules:;- cron: * * * * *                    | put a value that starts with * in quotes
            schedules:;- cron: */5 * * * *                  | put a value that starts with * in quotes
            schedules:;- include: a.*, b.*                  | line 2: schedules.include: 'a.*, b.*' is not a glob
            schedules.cron: 0 * * * *                       | line 1: unknown key schedules.cron
            repository: s3://bucket                         | line 1: expected 'key: value' lines
            tls:;  directory: ${HOME}/tls                   | line 2: tls.directory contains ${...}
            """)
    void reportsLineAndCause(String lines, String expectedMessage) {
        assertThatThrownBy(() -> Configuration.parse(FILE, lines.replace(';', '\n')))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll(FILE.toString(), expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "uri: s3://key:SECRET@bucket",
                "uri: s3://key:a/SECRET@bucket",
                "s3: {secret_access_key: SECRET}",
                "s3: {secret_access_key: \"SECRET}",
                "s3: {endpoint: 'https://key:SECRET@host'}",
                "{uri: 's3://a', s3: {access_key_id: a, secret_access_key_file: SECRET}}"
            })
    void omitsSecretFromError(String line) {
        assertThatThrownBy(() ->
                        Configuration.parse(FILE, "repository:\n  " + line).getRepositorySettings())
                .isInstanceOf(ConfigurationException.class)
                .hasMessageNotContaining("SECRET")
                .hasNoCause();
    }

    @Test
    void reportsRefusalOfSettingsRecordAtItsKey() {
        Configuration configuration = Configuration.parse(
                FILE, "repository:\n  uri: s3://a\n  s3:\n    region: x\n    storage_class: GLACIER");
        assertThatThrownBy(configuration::getRepositorySettings).hasMessageContainingAll("line 5", "GLACIER");
    }

    @Test
    void readsValuesAsWritten() {
        assertThat(Configuration.parse(FILE, "\uFEFF" + SAMPLE.replace("\n", "\r\n"))
                        .toMap())
                .containsEntry("repository.encryption_key_file", Path.of("/etc/example/keys/key.json"))
                .containsEntry("manager.seed_agents", List.of("node1"))
                .containsEntry("manager.port", 8480)
                .containsEntry("backup.deadline", Duration.ofMinutes(90))
                .containsEntry(
                        "client.managers", List.of(URI.create("https://backup1:8480"), URI.create("https://[::1]:9")))
                .containsEntry(
                        "schedules",
                        List.of(
                                Map.of("schedules.name", "hourly", "schedules.cron", "0 * * * *"),
                                Map.of("schedules.name", "no", "schedules.cron", "0 * * * *")));
    }

    @Property(seed = "1", tries = 3000)
    void acceptsMutatedFileOrNamesIt(
            @ForAll @IntRange(max = 100_000) int offset,
            @ForAll @Chars({':', '-', '[', '{', '}', '*', '&', '!', '"', '\t', '\n', ' ', '\0', '?', '|', '%', '@'})
                    char replacement) {
        StringBuilder content = new StringBuilder(SAMPLE);
        content.setCharAt(offset % SAMPLE.length(), replacement);
        try {
            assertThat(Configuration.parse(FILE, content.toString()).toMap()).isNotEmpty();
        } catch (ConfigurationException e) {
            assertThat(e).hasMessageStartingWith(FILE.toString());
        }
    }
}
