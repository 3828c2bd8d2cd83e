package io.schemafence.protocol.id;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class BackupIdTest {
    @Test
    void everyValidIdHasATime() {
        assertThat(BackupId.parse("20270108T020304Z-7f3a9c").parseTime()).isEqualTo("2027-01-08T02:03:04Z");
        assertThat(BackupId.parse("00000000T000000Z-000001").parseTime()).isEqualTo(Instant.EPOCH);
    }
}
