package io.schemafence.plugin.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.format.TableBase;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class CrashedBasesTest {
    private static final TableBase BASE =
            TableBase.newBuilder().setPinnedAtNanos(-5).build();
    private static final OptionalLong LATER_CRASH =
            OptionalLong.of(-5 + Duration.ofHours(1).toNanos());
    private static final Duration WEEK = Duration.ofDays(7);

    @Test
    void onlyABaseThatPrecedesACrashExpiresBeforeGcGrace() {
        Duration gcGrace = Duration.ofHours(2);

        assertThat(CrashedBases.isExpired(7200, BASE, gcGrace, LATER_CRASH)).isTrue();
        assertThat(CrashedBases.isExpired(7200, BASE, gcGrace.minusMinutes(10), LATER_CRASH))
                .isFalse();
        assertThat(CrashedBases.isExpired(7200, BASE, WEEK, OptionalLong.of(-6)))
                .isFalse();
        assertThat(CrashedBases.isExpired(7200, BASE, WEEK, OptionalLong.empty()))
                .isFalse();
    }

    @Test
    void renewalPrecedesTheExpiryAndFollowsTheCrashByAtMostADay() {
        Duration renewalAge = CrashedBases.limitRenewalAge(WEEK, 7200, BASE, LATER_CRASH);

        assertThat(CrashedBases.isExpired(7200, BASE, renewalAge.plusMinutes(15), LATER_CRASH))
                .isFalse();
        assertThat(CrashedBases.limitRenewalAge(WEEK, 864_000, BASE, LATER_CRASH))
                .isEqualTo(Duration.ofHours(25));
        assertThat(CrashedBases.limitRenewalAge(WEEK, 7200, BASE, OptionalLong.empty()))
                .isEqualTo(WEEK);
    }
}
