package io.schemafence.plugin.worker;

import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.IOError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.cassandra.db.commitlog.IntervalSet;
import org.apache.cassandra.io.sstable.Component;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableFormat.Components;
import org.apache.cassandra.io.sstable.format.StatsComponent;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.io.sstable.metadata.MetadataComponent;
import org.apache.cassandra.io.sstable.metadata.MetadataType;
import org.apache.cassandra.io.sstable.metadata.StatsMetadata;

/** Turns a downloaded SSTable into a staged one without rewriting its data. */
final class SstableAdoption {
    private SstableAdoption() {}

    /**
     * Verifies the request's only input, renames its files, and replaces its statistics and table of contents. Returns
     * nothing if the SSTable must be rewritten instead, which needs fewer of its components to be intact.
     */
    static Optional<StagedSstable> tryAdoptSstable(
            InputFiles files, SstableSource source, BuildSstableRequest request, TableLayout layout)
            throws IOException {
        if (!source.getVersion().isCompatible() || isNewerThanTarget(source.getVersion(), request)) {
            return Optional.empty();
        }
        Descriptor descriptor = SstableName.createOutputDescriptor(request, source.getVersion(), 0);
        Set<Component> components = new HashSet<>(Set.of(Components.TOC));
        try {
            components.addAll(SstableVerification.verifySstable(
                    files, request.getInputs(0), source, descriptor, layout.getMetadata().params));
        } catch (IOException | RuntimeException | IOError | AssertionError e) {
            return Optional.empty();
        }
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
        statistics.put(
                MetadataType.STATS, clearOrigin(source.getStatistics(), SstableMerge.getRepairedAt(source, request)));
        descriptor.getMetadataSerializer().rewriteSSTableMetadata(descriptor, statistics);
        Files.write(
                descriptor.fileFor(Components.TOC).toPath(),
                components.stream().map(Component::name).sorted().toList());
        return Optional.of(SstableName.describeFiles(descriptor, components));
    }

    /** A node reads no version that is newer than the one that its storage_compatibility_mode makes it write. */
    private static boolean isNewerThanTarget(Version version, BuildSstableRequest request) {
        String newest = request.getSettings().getVersionsOrDefault(version.format.name(), version.version);
        return version.version.charAt(0) > newest.charAt(0);
    }

    /**
     * Removes what describes the source cluster. With the source's host ID and commit log intervals, a target that has
     * the same host ID would skip the replay of its own writes after a crash. Pending repairs are unknown to the target.
     */
    private static StatsMetadata clearOrigin(StatsComponent statistics, long repairedAt) {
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
                repairedAt,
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
