package io.schemafence.agent.download;

import io.schemafence.agent.restore.SstableDestination;
import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Receives one node's SSTables in the layout that Cassandra's tools expect: KEYSPACE/TABLE. */
final class NodeDirectory implements SstableDestination {
    private final Path directory;
    private final LongAdder sstableCount = new LongAdder();
    private final LongAdder totalBytes = new LongAdder();

    NodeDirectory(Path directory) {
        this.directory = directory;
    }

    @Override
    public StagedSstable obtainSstable(PlannedTable table, BuildTask task, SstableFactory factory) throws IOException {
        TableDefinition definition = table.parseDefinition();
        Path tableDirectory =
                directory.resolve(checkName(definition.getKeyspace())).resolve(checkName(definition.getName()));
        return factory.buildSstable(Files.createDirectories(tableDirectory));
    }

    @Override
    public void completeTable(PlannedTable table, List<StagedSstable> sstables) {
        sstableCount.add(sstables.size());
        sstables.forEach(sstable -> sstable.getComponentSizesMap().values().forEach(totalBytes::add));
    }

    long getSstableCount() {
        return sstableCount.sum();
    }

    long getTotalBytes() {
        return totalBytes.sum();
    }

    private static String checkName(String name) {
        if (!name.matches("\\w+")) {
            throw new IllegalArgumentException(
                    "The stored schema has the name '" + name + "', which Cassandra does not allow");
        }
        return name;
    }
}
