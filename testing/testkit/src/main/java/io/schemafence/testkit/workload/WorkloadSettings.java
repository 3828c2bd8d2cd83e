package io.schemafence.testkit.workload;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The shape of a workload. Table {@code i} is {@code workload<i % keyspaceCount>.table<i>}.
 *
 * @param partitionCount per table; tables and partitions are drawn from a Zipf distribution
 * @param schemaChangeInterval the pause between schema changes; zero disables them
 * @param consistencyOneFraction the fraction of writes sent at ONE instead of QUORUM
 */
public record WorkloadSettings(
        long seed,
        int keyspaceCount,
        int tableCount,
        int partitionCount,
        int payloadSize,
        int writesPerSecond,
        Duration schemaChangeInterval,
        double consistencyOneFraction) {
    public WorkloadSettings {
        checkArgument(
                keyspaceCount > 0 && tableCount >= keyspaceCount,
                "keyspaceCount %s must be from 1 to tableCount %s",
                keyspaceCount,
                tableCount);
        checkArgument(partitionCount > 0, "partitionCount must be positive: %s", partitionCount);
        checkArgument(payloadSize > 0, "payloadSize must be positive: %s", payloadSize);
        checkArgument(writesPerSecond > 0, "writesPerSecond must be positive: %s", writesPerSecond);
    }

    /** Returns a workload that three nodes sustain on two cores. */
    public static WorkloadSettings createLight(long seed) {
        return new WorkloadSettings(seed, 1, 6, 2000, 200, 100, Duration.ofSeconds(1), 0.1);
    }

    public WorkloadSettings withWriteRate(int newWritesPerSecond) {
        return new WorkloadSettings(
                seed,
                keyspaceCount,
                tableCount,
                partitionCount,
                payloadSize,
                newWritesPerSecond,
                schemaChangeInterval,
                consistencyOneFraction);
    }

    public static String formatCreateTable(String qualifiedName) {
        return "CREATE TABLE IF NOT EXISTS " + qualifiedName
                + " (pk int, ck int, version bigint, payload blob, PRIMARY KEY (pk, ck))";
    }

    public List<String> getKeyspaceNames() {
        return IntStream.range(0, keyspaceCount)
                .mapToObj(index -> "workload" + index)
                .toList();
    }

    /** Returns {@code keyspace.table} for the permanent tables, most written first. */
    public List<String> getTableNames() {
        List<String> keyspaces = getKeyspaceNames();
        return IntStream.range(0, tableCount)
                .mapToObj(index -> keyspaces.get(index % keyspaceCount) + ".table" + index)
                .toList();
    }
}
