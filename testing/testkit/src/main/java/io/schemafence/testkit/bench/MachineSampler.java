package io.schemafence.testkit.bench;

import com.google.common.base.Suppliers;
import io.schemafence.testkit.bench.MachineSample.Counter;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads a machine's counters from Linux's /proc. The CPU time of a process or thread stays counted after its end. */
public final class MachineSampler {
    private static final Duration DISCOVERY_INTERVAL = Duration.ofSeconds(2);

    private final Supplier<Map<Path, Counter>> countersByDirectory;
    private final Map<Path, Double> secondsByDirectory = new HashMap<>();
    private final Map<Counter, Double> cpuSeconds = new EnumMap<>(Counter.class);

    public MachineSampler(
            Supplier<List<? extends ManagedProcess>> nodes, Supplier<List<? extends ManagedProcess>> services) {
        countersByDirectory =
                Suppliers.memoizeWithExpiration(() -> findDirectories(nodes.get(), services.get()), DISCOVERY_INTERVAL);
    }

    public MachineSample readSample() {
        long unixMillis = System.currentTimeMillis();
        countersByDirectory
                .get()
                .forEach((directory, counter) -> findFile(directory.resolve("stat"))
                        .map(ProcessUsage::parseCpuSeconds)
                        .ifPresent(seconds -> {
                            Double previous = secondsByDirectory.put(directory, seconds);
                            cpuSeconds.merge(counter, seconds - (previous == null ? 0 : previous), Double::sum);
                        }));
        Map<Counter, Double> values = new EnumMap<>(cpuSeconds);
        // The columns are user, nice, system, idle, iowait, irq and softirq.
        double[] times = Stream.of(readRows("stat").findFirst().orElseThrow())
                .skip(1)
                .mapToDouble(ticks -> Long.parseLong(ticks) / ProcessUsage.CLOCK_TICKS_PER_SECOND)
                .toArray();
        double nodeSeconds = values.getOrDefault(Counter.CASSANDRA, 0.0);
        double busySeconds = times[0] + times[1] + times[2] + times[5] + times[6];
        values.put(Counter.CASSANDRA, nodeSeconds - values.getOrDefault(Counter.PLUGIN, 0.0));
        values.put(Counter.OTHER, busySeconds - nodeSeconds - values.getOrDefault(Counter.SERVICES, 0.0));
        values.put(Counter.IDLE, times[3]);
        values.put(Counter.IO_WAIT, times[4]);
        values.put(Counter.DISK_BUSY, findMaximum(readRows("diskstats"), 12) / 1e3);
        List<String[]> links =
                readRows("net/dev").skip(2).filter(row -> !row[0].equals("lo")).toList();
        values.put(Counter.RECEIVED, findMaximum(links.stream(), 1) / 1e6);
        values.put(Counter.SENT, findMaximum(links.stream(), 9) / 1e6);
        return new MachineSample(unixMillis, values);
    }

    private static Map<Path, Counter> findDirectories(
            List<? extends ManagedProcess> nodes, List<? extends ManagedProcess> services) {
        Map<Path, Counter> counters = new HashMap<>();
        streamHandles(services)
                .flatMap(service -> Stream.concat(Stream.of(service), service.descendants()))
                .forEach(process -> counters.put(getDirectory(process), Counter.SERVICES));
        streamHandles(nodes).map(MachineSampler::getDirectory).forEach(node -> {
            counters.put(node, Counter.CASSANDRA);
            Stream.ofNullable(node.resolve("task").toFile().listFiles())
                    .flatMap(Stream::of)
                    .map(thread -> thread.toPath())
                    .filter(thread ->
                            findFile(thread.resolve("comm")).orElse("").startsWith("schemafence"))
                    .forEach(thread -> counters.put(thread, Counter.PLUGIN));
        });
        return counters;
    }

    private static Stream<ProcessHandle> streamHandles(List<? extends ManagedProcess> processes) {
        return processes.stream().flatMap(process -> process.findPid().flatMap(ProcessHandle::of).stream());
    }

    private static Path getDirectory(ProcessHandle process) {
        return Path.of("/proc", Long.toString(process.pid()));
    }

    /** Returns empty if the process or thread has ended. */
    private static Optional<String> findFile(Path path) {
        try {
            return Optional.of(Files.readString(path));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private static Stream<String[]> readRows(String name) {
        return Unchecked.call(() -> Files.readAllLines(Path.of("/proc", name))).stream()
                .map(line -> line.strip().split("[\\s:]+"));
    }

    private static long findMaximum(Stream<String[]> rows, int columnIndex) {
        return rows.mapToLong(row -> Long.parseLong(row[columnIndex])).max().orElse(0);
    }
}
