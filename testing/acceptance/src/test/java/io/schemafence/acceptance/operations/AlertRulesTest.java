package io.schemafence.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Evaluates the shipped rules with Prometheus's {@code promtool}, which must be on the PATH. */
@Tag("external")
class AlertRulesTest {
    @Test
    void logAlertsFireAndResolveAtTheirThresholds() {
        assertRuleTestsPass("log-alerts.yaml");
    }

    @Test
    void lostPointsAlertUntilTheProblemClears() {
        assertRuleTestsPass("problem-alerts.yaml");
    }

    private static void assertRuleTestsPass(String fileName) {
        CommandResult result = CommandResult.runCommand(
                List.of("promtool", "test", "rules", "src/test/prometheus/" + fileName), Map.of(), Polling.TIMEOUT);

        assertThat(result.exitCode())
                .as("%s%s", result.stdout(), result.stderr())
                .isZero();
    }
}
