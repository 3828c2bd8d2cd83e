package io.schemafence.manager.continuous;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.log.ConfigureLogResponse;
import io.schemafence.protocol.log.LogStatus;
import org.junit.jupiter.api.Test;

class NodeLogTest {
    private static final String SESSION = "session-20270101T000000Z-000000";
    private static final ConfigureLogResponse NO_LOG = ConfigureLogResponse.getDefaultInstance();

    private final NodeLog storing = NodeLog.createUnanswered("node", ofSeconds(0))
            .withAnswer(
                    SESSION,
                    ConfigureLogResponse.newBuilder()
                            .setStatus(LogStatus.newBuilder().setLogId("log").setLagMillis(3_000))
                            .build(),
                    ofSeconds(100));

    @Test
    void lagGrowsOnlyWhileTheAgentFailsOrKeepsNoLog() {
        assertThat(storing.computeLag(ofSeconds(109))).isEqualTo(ofSeconds(3));
        assertThat(storing.withError("timeout").computeLag(ofSeconds(200))).isEqualTo(ofSeconds(103));
        assertThat(storing.withAnswer(SESSION, NO_LOG, ofSeconds(199)).computeLag(ofSeconds(200)))
                .isEqualTo(ofSeconds(103));
    }

    @Test
    void timeWithoutContinuousBackupIsNoLag() {
        assertThat(storing.withAnswer("", NO_LOG, ofSeconds(199)).computeLag(ofSeconds(200)))
                .isEqualTo(ofSeconds(1));
    }
}
