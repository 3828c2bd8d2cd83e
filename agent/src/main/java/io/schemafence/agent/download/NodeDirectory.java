package io.schemafence.agent.download;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.schemafence.agent.restore.SstableDestination;
import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.UnreadableReplicaException;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Receives one node's SSTables in the layout that Cassandra's tools expect: KEYSPACE/TABLE. */
final class NodeDirectory implements SstableDestination {
    private final Path directory;
    private final Omissions omissions;
    private final AtomicLong sstableCount = new AtomicLong();
    private final LongAdder totalBytes = new LongAdder();

    NodeDirectory(Path directory, Omissions omissions) {
        this.omissions = omissions;
        this.directory = directory;
    }

    @Override
    public BuildResult obtainSstables(PlannedTable table, BuildTask task, SstableFactory factory)
            throws IOException, InterruptedException {
        TableDefinition definition = table.parseDefinition();
        Path tableDirectory =
                directory.resolve(checkName(definition.getKeyspace())).resolve(checkName(definition.getName()));
        Path taskDirectory = Files.createTempDirectory(Files.createDirectories(tableDirectory), "task-");
        try {
            BuildResult result = factory.buildSstables(taskDirectory);
            moveSstables(result, tableDirectory);
            return result;
        } finally {
            MoreFiles.deleteRecursively(taskDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void moveSstables(BuildResult result, Path tableDirectory) throws IOException {
        for (StagedSstable sstable : result.getSstablesList()) {
            String name = sstable.getName().replaceFirst("-\\d+-", "-" + sstableCount.incrementAndGet() + "-");
            for (Map.Entry<String, Long> component :
                    sstable.getComponentSizesMap().entrySet()) {
                Files.move(
                        SstableComponents.getStagedPath(sstable, component.getKey()),
                        tableDirectory.resolve(name + "-" + component.getKey()));
                totalBytes.add(component.getValue());
            }
        }
    }

    /** A download has one directory for each node, so no other replica can stand in. */
    @Override
    public boolean tryOmitInput(PlannedTable table, UnreadableReplicaException failure) {
        omissions.addFailure(table, failure);
        return true;
    }

    /** Leaves out the table, whose list of files is unreadable. */
    @Override
    public PlannedTable skipReplica(PlannedTable table, UnreadableReplicaException failure) {
        omissions.addFailure(table, failure);
        return table.skipReplica(failure.getHostId(), failure.getRanges(), Map.of());
    }

    @Override
    public void completeTable(PlannedTable table, List<BuildResult> results) {}

    long getSstableCount() {
        return sstableCount.get();
    }

    long getTotalBytes() {
        return totalBytes.sum();
    }

    private static String checkName(String name) {
        if (!name.matches("\\w+")) {
            throw new InvalidInputException(
                    "The stored schema has the name '" + name + "', which Cassandra does not allow");
        }
        return name;
    }
}
