package io.schemafence.plugin.schema;

import io.schemafence.protocol.format.TableOptions;
import java.util.Map;
import java.util.TreeMap;
import org.apache.cassandra.cql3.CqlBuilder;
import org.apache.cassandra.schema.AutoRepairParams;
import org.apache.cassandra.schema.KeyspaceParams;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.TableParams;
import org.apache.cassandra.service.accord.topology.FastPathStrategy;

/** Converts table and keyspace options to CQL literals. */
final class OptionConverter {
    private OptionConverter() {}

    static Map<String, String> convertKeyspaceOptions(KeyspaceParams params) {
        return new TreeMap<>(Map.of(
                "durable_writes", String.valueOf(params.durableWrites), "fast_path", renderFastPath(params.fastPath)));
    }

    /** Omits {@code extensions}, which CQL accepts but ignores. */
    static TableOptions convertTableOptions(TableMetadata table) {
        TableParams params = table.params;
        Map<String, Object> literals = new TreeMap<>();
        literals.put("additional_write_policy", renderText(params.additionalWritePolicy));
        literals.put("allow_auto_snapshot", params.allowAutoSnapshot);
        literals.put("bloom_filter_fp_chance", params.bloomFilterFpChance);
        literals.put("caching", renderMap(params.caching.asMap()));
        literals.put("cdc", params.cdc);
        literals.put("crc_check_chance", params.crcCheckChance);
        literals.put("gc_grace_seconds", params.gcGraceSeconds);
        literals.put("incremental_backups", params.incrementalBackups);
        literals.put("max_index_interval", params.maxIndexInterval);
        literals.put("memtable", renderText(params.memtable.configurationKey()));
        literals.put("memtable_flush_period_in_ms", params.memtableFlushPeriodInMs);
        literals.put("min_index_interval", params.minIndexInterval);
        literals.put("read_repair", renderText(params.readRepair));
        literals.put("speculative_retry", renderText(params.speculativeRetry));
        if (!params.autoRepair.equals(AutoRepairParams.DEFAULT)) {
            literals.put("auto_repair", renderMap(params.autoRepair.asMap()));
        }
        if (!table.isView()) {
            literals.put("default_time_to_live", params.defaultTimeToLive);
            literals.put("fast_path", renderFastPath(params.fastPath));
        }
        TableOptions.Builder result = TableOptions.newBuilder()
                .putAllCompaction(new TreeMap<>(params.compaction.asMap()))
                .putAllCompression(new TreeMap<>(params.compression.asMap()))
                .setTransactionalMode(params.transactionalMode.toString())
                .setTransactionalMigrationFrom(params.transactionalMigrationFrom.toString());
        literals.forEach((name, value) -> result.putLiterals(name, value.toString()));
        return result.build();
    }

    private static String renderFastPath(FastPathStrategy strategy) {
        return strategy.kind() == FastPathStrategy.Kind.PARAMETERIZED ? renderMap(strategy.asMap()) : strategy.asCQL();
    }

    static String renderText(Object value) {
        return new CqlBuilder().appendWithSingleQuotes(value.toString()).toString();
    }

    private static String renderMap(Map<String, String> map) {
        return new CqlBuilder().append(new TreeMap<>(map)).toString();
    }
}
