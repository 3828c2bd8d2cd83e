package io.schemafence.testkit.fault;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ObjectArrays;
import io.schemafence.testkit.checker.CommandRecord;
import io.schemafence.testkit.checker.ResultChecker;
import io.schemafence.testkit.checker.Violation;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.Cli;
import io.schemafence.testkit.cluster.Documents;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Unchecked;
import io.schemafence.testkit.workload.History;
import io.schemafence.testkit.workload.Workload;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** The commands, faults, counts and violations of a campaign. Each is also appended to a file as one line of JSON. */
public final class CampaignLog {
    private final Path file;
    private final List<CommandRecord> commands = new CopyOnWriteArrayList<>();
    private final List<Violation> violations = new CopyOnWriteArrayList<>();
    private final Map<String, Long> counts = new ConcurrentHashMap<>();

    private final Map<String, Long> joinMicrosByAddress = new ConcurrentHashMap<>();

    CampaignLog(Path file) {
        this.file = file;
    }

    public List<Violation> getViolations() {
        return List.copyOf(violations);
    }

    public SortedMap<String, Long> getCounts() {
        return new TreeMap<>(counts);
    }

    CommandRecord runCommand(Cli cli, String... arguments) {
        long startMicros = History.convertToMicros(Instant.now());
        CommandResult result = cli.run(ObjectArrays.concat(arguments, "--json"));
        CommandRecord command = new CommandRecord(
                List.of(arguments),
                startMicros,
                History.convertToMicros(Instant.now()),
                result.exitCode(),
                result.parseJson());
        commands.add(command);
        appendEvent("command", command);
        return command;
    }

    /** Ends a campaign: checks the recorded commands against each other, and adds the counts of {@code workload}. */
    void addResults(Workload workload) {
        ResultChecker.checkResults(commands, joinMicrosByAddress)
                .forEach(violation -> addViolation(violation.kind(), violation.detail()));
        addCount("writes acknowledged", workload.getAcknowledgedWriteCount());
        addCount("schema changes acknowledged", workload.getAcknowledgedSchemaChangeCount());
    }

    void addViolation(Violation.Kind kind, String detail) {
        Violation violation = new Violation(kind, detail);
        violations.add(violation);
        appendEvent("violation", violation);
    }

    void recordJoin(CassandraNode node) {
        joinMicrosByAddress.put(node.getAddress(), History.convertToMicros(Instant.now()));
    }

    void addCount(String name, long increment) {
        counts.merge(name, increment, Long::sum);
    }

    synchronized void appendEvent(String name, Object event) {
        Unchecked.run(() -> Files.writeString(
                file,
                Documents.JSON.writeValueAsString(
                                ImmutableMap.of("time", Instant.now().toString(), name, event)) + "\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND));
    }
}
