package io.schemafence.testkit.bench;

import java.util.List;

/** The collector of a node whose client latency is measured. */
public enum GarbageCollector {
    /** Cassandra's default on Java 17, with its main settings. */
    G1,
    /** Its pauses are too short to hide a backup's effect on the p99. */
    SHENANDOAH;

    List<String> getFlags() {
        return switch (this) {
            case G1 ->
                List.of(
                        "-XX:+UseG1GC",
                        "-XX:MaxTenuringThreshold=1",
                        "-XX:G1HeapRegionSize=16m",
                        "-XX:MaxGCPauseMillis=300",
                        "-XX:InitiatingHeapOccupancyPercent=70");
            case SHENANDOAH -> List.of("-XX:+UseShenandoahGC");
        };
    }
}
