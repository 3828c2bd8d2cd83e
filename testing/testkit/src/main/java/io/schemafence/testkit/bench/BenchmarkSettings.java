package io.schemafence.testkit.bench;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The options of one benchmark.
 *
 * @param parentDirectory where the temporary directory for all data is created
 * @param writeRate writes per second under load, or 0 for half of the measured peak
 * @param window the time of undisturbed traffic before each backup under load
 * @param storeLatency the median of a log-normal delay of each response of the store to the source cluster
 * @param config dotted keys of schemafence.yaml that replace the defaults
 */
public record BenchmarkSettings(
        Scenario scenario,
        Shape shape,
        int runCount,
        long seed,
        Store store,
        List<Peer.Tool> peers,
        Path parentDirectory,
        int writeRate,
        Duration window,
        Duration storeLatency,
        Map<String, String> config) {
    /** The kind of repository. */
    public enum Store {
        DIRECTORY,
        MINIO,
        S3PROXY;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public BenchmarkSettings {
        checkInput(runCount > 0, "--runs must be positive, but is %s", runCount);
        checkInput(writeRate >= 0, "--write-rate must not be negative, but is %s", writeRate);
        checkInput(peers.isEmpty() || store != Store.DIRECTORY, "--peer needs an S3 server: add --store minio");
        checkInput(
                peers.isEmpty() || shape.nodeCount() == 1 || scenario == Scenario.LARGE_RESTORE,
                "--peer needs a scenario with one node, or large-restore");
        checkInput(
                !storeLatency.isNegative(),
                "--store-latency-millis must not be negative, but is %s",
                storeLatency.toMillis());
        checkInput(
                storeLatency.isZero() || store != Store.DIRECTORY,
                "--store-latency-millis needs an S3 server: add --store minio");
        peers = List.copyOf(peers);
        config = Map.copyOf(config);
    }
}
