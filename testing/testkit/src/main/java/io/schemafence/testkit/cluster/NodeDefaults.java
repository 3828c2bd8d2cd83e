package io.schemafence.testkit.cluster;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The JVM flags and cassandra.yaml values that differ between stock nodes and nodes that are tuned for tests. */
record NodeDefaults(List<String> moduleFlags, List<String> daemonFlags, Map<String, Object> yaml) {
    private static final List<String> STOCK_EXPORTED_PACKAGES = List.of(
            "java.base/java.lang.ref",
            "java.base/jdk.internal.misc",
            "java.management/com.sun.jmx.remote.security",
            "java.management.rmi/com.sun.jmx.remote.internal.rmi",
            "java.rmi/sun.rmi.registry",
            "java.rmi/sun.rmi.server",
            "java.sql/java.sql",
            "jdk.unsupported/sun.misc");
    private static final List<String> STOCK_OPENED_PACKAGES = List.of(
            "java.base/java.io",
            "java.base/java.lang",
            "java.base/java.lang.module",
            "java.base/java.lang.reflect",
            "java.base/java.nio",
            "java.base/java.util",
            "java.base/jdk.internal.loader",
            "java.base/jdk.internal.math",
            "java.base/jdk.internal.module",
            "java.base/jdk.internal.ref",
            "java.base/jdk.internal.reflect",
            "java.base/sun.nio.ch",
            "jdk.management/com.sun.management.internal");
    private static final List<String> FURTHER_OPENED_PACKAGES = List.of(
            "java.base/java.math",
            "java.base/java.net",
            "java.base/java.util.concurrent",
            "java.base/java.util.concurrent.atomic",
            "java.base/jdk.internal.util",
            "java.rmi/sun.rmi.transport.tcp",
            "jdk.compiler/com.sun.tools.javac.file");

    /** What Cassandra's distribution sets on JDK 17, as far as it changes behavior and not only speed. */
    static final NodeDefaults STOCK = new NodeDefaults(
            Stream.concat(
                            STOCK_EXPORTED_PACKAGES.stream().map(name -> "--add-exports=" + name + "=ALL-UNNAMED"),
                            STOCK_OPENED_PACKAGES.stream().map(NodeDefaults::toOpensFlag))
                    .toList(),
            List.of(
                    "-Xss256k",
                    "-XX:+UseG1GC",
                    "-XX:G1HeapRegionSize=16m",
                    "-XX:+PerfDisableSharedMem",
                    "-Djava.net.preferIPv4Stack=true",
                    "-Djdk.attach.allowAttachSelf=true",
                    "-Dchronicle.analytics.disable=true"),
            Map.of(
                    "write_request_timeout",
                    "10s",
                    "counter_write_request_timeout",
                    "1s",
                    "cas_contention_timeout",
                    "5s"));

    /** docs/local-cluster.md gives the reason for each value. */
    static final NodeDefaults TUNED = new NodeDefaults(
            Stream.of(STOCK_EXPORTED_PACKAGES, STOCK_OPENED_PACKAGES, FURTHER_OPENED_PACKAGES)
                    .flatMap(List::stream)
                    .map(NodeDefaults::toOpensFlag)
                    .toList(),
            List.of(
                    "-Dcassandra.commitlog.ignorereplayerrors=true",
                    "-Dcassandra.memtable_row_overhead_computation_step=2000"),
            Map.of(
                    "progress_barrier_backoff",
                    "100ms",
                    "cms_commit_retry_initial_delay",
                    "200ms",
                    "cms_commit_retry_max_delay",
                    "2s",
                    "internode_timeout",
                    false,
                    "cursor_compaction_enabled",
                    false,
                    "metadata_snapshot_frequency",
                    Integer.MAX_VALUE,
                    "materialized_views_enabled",
                    true,
                    "user_defined_functions_enabled",
                    true,
                    "dynamic_data_masking_enabled",
                    true));

    private static String toOpensFlag(String packageName) {
        return "--add-opens=" + packageName + "=ALL-UNNAMED";
    }
}
