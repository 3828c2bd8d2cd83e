package io.schemafence.agent.download;

import io.schemafence.agent.restore.KeyStringReader;
import io.schemafence.agent.restore.StagingResources;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.SourceNodes;
import io.schemafence.agent.restore.plan.TargetDisk;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.KeyStrings;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.repository.cql.ViewFilter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Reads the saved rows of the views whose filters were saved without escapes and have several meanings. */
final class FilterResolver {
    private final StagingResources resources;
    private final RootManifest root;
    private final Path outputDirectory;
    private final Map<TableDefinition, KeyStrings> keyStringsByView = new HashMap<>();

    /** {@code outputDirectory} must be absent or empty, and is empty after each call that reads rows. */
    FilterResolver(StagingResources resources, RootManifest root, Path outputDirectory) {
        this.resources = resources;
        this.root = root;
        this.outputDirectory = outputDirectory;
    }

    /** Returns {@code schema} with an escaped filter for each view whose rows leave one meaning. */
    ClusterSchema resolveFilters(ClusterSchema schema) {
        if (schema.getTablesList().stream().noneMatch(ViewFilter::needsKeyStrings)) {
            return schema;
        }
        ClusterSchema.Builder resolved = schema.toBuilder();
        for (int index = 0; index < schema.getTablesCount(); index++) {
            TableDefinition view = schema.getTables(index);
            if (ViewFilter.needsKeyStrings(view)) {
                KeyStrings keyStrings = keyStringsByView.computeIfAbsent(view, this::readKeyStrings);
                resolved.setTables(index, ViewFilter.resolveFilter(schema, view, keyStrings));
            }
        }
        return resolved.build();
    }

    private KeyStrings readKeyStrings(TableDefinition view) {
        try {
            return stageAndDecodeView(view, BackupDownloader.createEmptyDirectory(outputDirectory));
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "Cannot read the saved rows of view " + view.getKeyspace() + "." + view.getName() + ": "
                            + e.getMessage(),
                    e);
        }
    }

    private KeyStrings stageAndDecodeView(TableDefinition view, Path directory) throws IOException {
        ExecutorService manifestReaders = Executors.newFixedThreadPool(BackupDownloader.MANIFEST_THREAD_COUNT);
        try (SourceNodes sources = new SourceNodes(resources.getStore(), root, manifestReaders, directory)) {
            PlannedTable table = PlannedTable.create(
                    view.toByteString(),
                    view.getKeyspace(),
                    sources.findReplicas(view.getKeyspace(), TokenRanges.WHOLE_RING, Optional.empty()),
                    TokenRanges.WHOLE_RING,
                    List.of(new TargetDisk(0, TokenRanges.WHOLE_RING)));
            return KeyStringReader.readKeyStrings(
                    resources, sources, sources.skipIncompleteReplicas(table), directory.resolve("view-rows"));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("The download was interrupted", e);
        } finally {
            manifestReaders.shutdownNow();
        }
    }
}
