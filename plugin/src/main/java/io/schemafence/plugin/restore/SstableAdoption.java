package io.schemafence.plugin.restore;

import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.cassandra.db.commitlog.IntervalSet;
import org.apache.cassandra.io.sstable.Component;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableFormat.Components;
import org.apache.cassandra.io.sstable.format.StatsComponent;
import org.apache.cassandra.io.sstable.metadata.MetadataComponent;
import org.apache.cassandra.io.sstable.metadata.MetadataType;
import org.apache.cassandra.io.sstable.metadata.StatsMetadata;
import org.apache.cassandra.service.ActiveRepairService;
import org.apache.cassandra.utils.SyncUtil;

/** Turns a downloaded SSTable into a staged one without rewriting its data. */
final class SstableAdoption {
    private SstableAdoption() {}

    /** Returns whether this Cassandra reads the SSTable's version, and no partition lies outside the input's ranges. */
    static boolean isAdoptable(SstableSource source, MergeInput input) throws IOException {
        if (!source.getVersion().isCompatible()) {
            return false;
        }
        if (input.getExcludedRangesCount() == 0) {
            return true;
        }
        PartitionCursor cursor = new PartitionCursor(source, input.getExcludedRangesList());
        while (cursor.moveToNext()) {
            if (cursor.getKey() != null) {
                return false;
            }
        }
        return true;
    }

    /** Renames the input's files, replaces its statistics and table of contents, and syncs all of them. */
    static StagedSstable adoptSstable(SstableSource source, BuildSstableRequest request) throws IOException {
        Descriptor descriptor = SstableName.createOutputDescriptor(request, source.getVersion());
        Set<Component> components = new HashSet<>(Set.of(Components.TOC));
        for (Map.Entry<String, InputFile> file :
                request.getInputs(0).getFilesMap().entrySet()) {
            Component component = Component.parse(file.getKey(), descriptor.getFormat());
            Files.move(
                    Path.of(file.getValue().getPath()),
                    descriptor.fileFor(component).toPath(),
                    StandardCopyOption.ATOMIC_MOVE);
            components.add(component);
        }
        Map<MetadataType, MetadataComponent> statistics = new EnumMap<>(source.getStatistics().metadata);
        statistics.put(MetadataType.STATS, clearOrigin(source.getStatistics()));
        descriptor.getMetadataSerializer().rewriteSSTableMetadata(descriptor, statistics);
        Files.write(
                descriptor.fileFor(Components.TOC).toPath(),
                components.stream().map(Component::name).sorted().toList());
        for (Component component : components) {
            try (FileChannel channel =
                    FileChannel.open(descriptor.fileFor(component).toPath())) {
                SyncUtil.force(channel, false);
            }
        }
        return SstableName.describeFiles(descriptor, components);
    }

    /**
     * Removes what describes the source cluster. With the source's host ID and commit log intervals, a target that has
     * the same host ID would skip the replay of its own writes after a crash. Repair sessions are unknown to the target.
     */
    private static StatsMetadata clearOrigin(StatsComponent statistics) {
        StatsMetadata stats = statistics.statsMetadata();
        return new StatsMetadata(
                stats.estimatedPartitionSize,
                stats.estimatedCellPerPartitionCount,
                IntervalSet.empty(),
                stats.minTimestamp,
                stats.maxTimestamp,
                stats.minLocalDeletionTime,
                stats.maxLocalDeletionTime,
                stats.minTTL,
                stats.maxTTL,
                stats.compressionRatio,
                stats.estimatedTombstoneDropTime,
                stats.sstableLevel,
                statistics.serializationHeader().getClusteringTypes(),
                stats.coveredClustering,
                stats.hasLegacyCounterShards,
                ActiveRepairService.UNREPAIRED_SSTABLE,
                stats.totalColumnsSet,
                stats.totalRows,
                stats.tokenSpaceCoverage,
                /* originatingHostId= */ null,
                /* pendingRepair= */ null,
                /* isTransient= */ false,
                stats.hasPartitionLevelDeletions,
                stats.firstKey,
                stats.lastKey);
    }
}
