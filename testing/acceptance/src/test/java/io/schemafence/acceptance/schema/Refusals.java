package io.schemafence.acceptance.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.testkit.process.CommandResult;

/** Assertions on commands that must be refused. */
final class Refusals {
    private Refusals() {}

    static void assertRefused(CommandResult result, String... expectedReasons) {
        assertThat(result.exitCode()).as(result.toString()).isEqualTo(1);
        assertThat(result.stderr()).contains(expectedReasons);
    }
}
