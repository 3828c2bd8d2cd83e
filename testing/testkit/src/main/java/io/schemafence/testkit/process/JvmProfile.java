package io.schemafence.testkit.process;

import java.util.List;

/** The trade-off that a child JVM makes between start-up cost and peak throughput. */
public enum JvmProfile {
    /** Least CPU time and memory, with assertions, for tests and the demo. Not for measurements: see journal/local-cluster.md. */
    LIGHT,
    /** The JVM's own compilers and collector, as in production. */
    STANDARD;

    public List<String> getFlags() {
        return switch (this) {
            case LIGHT ->
                List.of(
                        "-ea",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-XX:ActiveProcessorCount=2",
                        "-Xms128m",
                        "-XX:+UnlockDiagnosticVMOptions",
                        "-XX:-BytecodeVerificationRemote");
            case STANDARD -> List.of();
        };
    }
}
