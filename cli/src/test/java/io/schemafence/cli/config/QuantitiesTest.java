package io.schemafence.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.cli.output.Formats;
import java.time.Duration;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QuantitiesTest {
    @ParameterizedTest
    @CsvSource({
        "90s,PT1M30S",
        "1h30m,PT1H30M",
        "1h 30 min,PT1H30M",
        "1.5 Hours,PT1H30M",
        "PT30M,PT30M",
        "250ms,PT0.25S",
        "2 days,PT48H"
    })
    void parsesDuration(String text, Duration expected) {
        assertThat(Quantities.parseDuration(text)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"30", "1h30", "-5s", "1M", "1,5h", "5 fortnights", "s", "9999999999999999999y"})
    void refusesDuration(String text) {
        assertThatThrownBy(() -> Quantities.parseDuration(text))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(text);
    }

    @ParameterizedTest
    @CsvSource({
        "50MiB/s,52428800",
        "50 MB/s,50000000",
        "50mb,50000000",
        "50M,52428800",
        "50MBps,50000000",
        "1.5GiB,1610612736",
        "400Mbit/s,50000000",
        "400Mbps,50000000",
        "1000B/s,1000",
        "0.1B/s,1",
        "Unlimited,0",
        "0,0"
    })
    void parsesRate(String text, long expected) {
        assertThat(Quantities.parseRate(text)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"50", "50/s", "0.1", "100Mb/s", "-1MB", "1,000MB", "fast", "50MB/h", "99999999999PB"})
    void refusesRate(String text) {
        assertThatThrownBy(() -> Quantities.parseRate(text))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(text);
    }

    @Test
    void refusesSmallSizeWithoutUnit() {
        assertThatThrownBy(() -> Quantities.parseSize("20")).hasMessageContaining("20GiB");
        assertThat(Quantities.parseSize("21474836480")).isEqualTo(20L << 30);
    }

    @Property(seed = "1")
    void addsDurationTerms(@ForAll @IntRange(max = 100_000) int hours, @ForAll @IntRange(max = 1000) int seconds) {
        assertThat(Quantities.parseDuration(hours + "h" + seconds + "s"))
                .isEqualTo(Duration.ofHours(hours).plusSeconds(seconds));
    }

    @Property(seed = "2")
    void parsesPrintedSizeWithinRoundingError(
            @ForAll @IntRange(min = 1) int mantissa, @ForAll @IntRange(max = 28) int shift) {
        long size = (long) mantissa << shift;
        assertThat((double) Quantities.parseSize(Formats.formatBytes(size)) / size)
                .isBetween(0.95, 1.05);
    }

    @Property(seed = "3")
    void returnsNonNegativeRateOrNamesInput(
            @ForAll @StringLength(max = 6) @Chars({'0', '1', '.', '-', 'M', 'i', 'B', '/', 's', ' '}) String text) {
        try {
            assertThat(Quantities.parseRate(text)).isGreaterThanOrEqualTo(text.contains("1") ? 1 : 0);
        } catch (IllegalArgumentException e) {
            assertThat(e).hasMessageContaining("'" + text + "'");
        }
    }
}
