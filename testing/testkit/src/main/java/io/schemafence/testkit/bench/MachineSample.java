package io.schemafence.testkit.bench;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** The cumulative counters of one machine at one time. Its text is one line of {@code NAME=VALUE} pairs. */
public record MachineSample(long unixMillis, Map<Counter, Double> values) {
    /** Each is in seconds, or else in megabytes. The first six add up to the machine's cores. */
    public enum Counter {
        CASSANDRA("Cassandra, cores"),
        PLUGIN("Plugin, cores"),
        SERVICES("Agent or manager, cores"),
        OTHER("Other processes, cores"),
        IO_WAIT("Disk wait, cores"),
        IDLE("Idle, cores"),
        DISK_BUSY("Disk busy, fraction"),
        SENT("Sent, MB/s"),
        RECEIVED("Received, MB/s");

        private final String rateLabel;

        Counter(String rateLabel) {
            this.rateLabel = rateLabel;
        }

        public String getRateLabel() {
            return rateLabel;
        }
    }

    public MachineSample {
        values = Maps.immutableEnumMap(values);
    }

    public static MachineSample parse(String line) {
        String[] fields = line.split(" ", 2);
        Map<Counter, Double> values = new EnumMap<>(Counter.class);
        Splitter.on(' ')
                .withKeyValueSeparator('=')
                .split(fields[1])
                .forEach((name, value) -> values.put(Counter.valueOf(name), Double.valueOf(value)));
        return new MachineSample(Long.parseLong(fields[0]), values);
    }

    public double getValue(Counter counter) {
        return values.getOrDefault(counter, 0.0);
    }

    @Override
    public String toString() {
        return unixMillis
                + values.entrySet().stream()
                        .map(entry -> String.format(Locale.ROOT, " %s=%.3f", entry.getKey(), entry.getValue()))
                        .collect(Collectors.joining());
    }
}
