package io.schemafence.testkit.workload;

import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.process.Unchecked;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the workload against any cluster, and writes its history for {@code CheckerMain}. */
@Command(name = "workload", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class WorkloadMain implements Callable<Integer> {
    @Option(names = "--contact-points", required = true, split = ",", description = "HOST or HOST:PORT.")
    List<String> contactPoints = new ArrayList<>();

    @Option(names = "--history", description = "Written at the end, after SIGTERM too.")
    Path historyFile = Path.of("history.jsonl");

    @Option(names = "--seed")
    long seed = 1;

    @Option(names = "--keyspaces")
    int keyspaceCount = 1;

    @Option(names = "--tables")
    int tableCount = 6;

    @Option(names = "--partitions")
    int partitionCount = 100_000;

    @Option(names = "--payload-bytes")
    int payloadSize = 200;

    @Option(names = "--writes-per-second")
    int writesPerSecond = 1000;

    @Option(names = "--schema-change-millis", description = "0 disables schema changes.")
    long schemaChangeMillis = 3000;

    @Option(names = "--replication-factor", description = "0 uses the existing keyspaces and tables.")
    int replicationFactor = 3;

    @Option(names = "--initial-writes", description = "Sent first, without a rate limit.")
    long initialWriteCount;

    @Option(names = "--seconds")
    long durationSeconds = 60;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new WorkloadMain()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException {
        Workload workload = new Workload(
                CqlSessions.openSession(contactPoints),
                new WorkloadSettings(
                        seed,
                        keyspaceCount,
                        tableCount,
                        partitionCount,
                        payloadSize,
                        writesPerSecond,
                        Duration.ofMillis(schemaChangeMillis),
                        0));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            workload.close();
            Unchecked.run(() -> workload.getHistory().writeFile(historyFile));
            System.out.println(workload.getAcknowledgedWriteCount() + " writes and "
                    + workload.getAcknowledgedSchemaChangeCount() + " schema changes acknowledged");
        }));
        if (replicationFactor > 0) {
            workload.createSchema(replicationFactor);
        }
        workload.sendWrites(initialWriteCount);
        workload.start();
        TimeUnit.SECONDS.sleep(durationSeconds);
        return 0;
    }
}
