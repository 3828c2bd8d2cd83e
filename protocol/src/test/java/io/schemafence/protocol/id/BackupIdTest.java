package io.schemafence.protocol.id;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BackupIdTest {
    @Test
    void pointIdNamesItsSeriesAndItsSecond() {
        SessionId seriesId = new SessionId("session-20270108T020000Z-7f3a9c");
        BackupId id = BackupId.generatePoint(seriesId, Instant.parse("2027-01-08T02:03:04.900Z"), new Random(1));

        assertThat(id.parseTime()).isEqualTo("2027-01-08T02:03:04Z");
        assertThat(id.isPointOf(seriesId)).isTrue();
        assertThat(id.isPointOf(new SessionId("session-20270108T020000Z-7f3a9d")))
                .isFalse();
        assertThat(BackupId.parse("20270108T020304Z-7f3a9c").isPointOf(seriesId))
                .isFalse();
    }

    @Test
    void everyValidIdHasATime() {
        assertThat(BackupId.parse("20270108T020304Z-7f3a9c").parseTime()).isEqualTo("2027-01-08T02:03:04Z");
        assertThat(BackupId.parse("00000000T000000Z-000001").parseTime()).isEqualTo(Instant.EPOCH);
    }
}
