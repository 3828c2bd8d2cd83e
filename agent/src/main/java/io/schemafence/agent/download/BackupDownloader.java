package io.schemafence.agent.download;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.restore.StagingPipeline;
import io.schemafence.agent.restore.StagingResources;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.SourceNodes;
import io.schemafence.agent.restore.plan.TargetDisk;
import io.schemafence.agent.restore.worker.SstableWorker;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.RoleCopy;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.StandaloneTable;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.Repository;
import io.schemafence.repository.backup.SourceResolver;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.OmittedDeletions;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.pack.CachingPackStore;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.file.DurableDirectories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes HOST_ID/KEYSPACE/TABLE directories of SSTables that {@code nodetool import} accepts, and then schema.cql, so a
 * directory without that file is incomplete. A data-only backup has one schema.cql in each node's directory instead.
 */
public final class BackupDownloader {
    static final int MANIFEST_THREAD_COUNT = 8;

    private static final long MAX_CACHE_BYTES = 16L << 30;
    private static final int CACHE_SPACE_DIVISOR = 8;

    private final Repository repository;
    private final ObjectStore store;
    private final StagingResources resources;

    public BackupDownloader(Repository repository, SstableWorker worker) {
        this.repository = repository;
        this.store = repository.getStore();
        this.resources = new StagingResources(store, worker, new Throttle());
    }

    /**
     * Downloads and verifies the selected files.
     *
     * @throws IllegalArgumentException if the directory is not empty, a glob matches nothing or the node is unknown
     * @throws IncompleteDownloadException after it has written the rest, if a saved file is missing or corrupt
     */
    public DownloadResult downloadBackup(DownloadRequest request) throws IOException {
        BackupEntry backup = new SourceResolver(store, repository.getCatalog().read())
                .resolveNewest(request.backupId().value());
        RootManifest root = RootManifests.read(store, backup.requireResult().rootManifest());
        List<SavedNode> nodes = selectNodes(root, request.node());
        FilterResolver filters = new FilterResolver(resources, root, request.outputDirectory());
        ClusterSchema provenSchema = root.hasSchema()
                ? filters.resolveFilters(selectTables(
                        new SchemaStore(store).readKeyspaces(root.getSchema(), request.selection()::mayMatchKeyspace),
                        root,
                        request.selection()))
                : null;
        Function<SavedNode, ClusterSchema> schemas = node -> provenSchema != null
                ? provenSchema
                : filters.resolveFilters(selectTables(readNodeSchema(node), root, request.selection()));

        Set<String> tableNames = new HashSet<>();
        nodes.forEach(node -> schemas.apply(node)
                .getTablesList()
                .forEach(table -> tableNames.add(table.getKeyspace() + "." + table.getName())));
        List<String> droppedTables = listDroppedTables(root, request.selection());
        List<String> unmatched = request.selection().findUnmatchedIncludes(tableNames);
        if (!unmatched.isEmpty()) {
            throw new InvalidInputException(
                    "No table of backup " + backup.id() + " matches " + String.join(", ", unmatched)
                            + (droppedTables.isEmpty() ? "" : ". " + describeDroppedTables(droppedTables))
                            + (backup.id().isPoint()
                                    ? ". `schemafence show` names the tables that this recovery point omits"
                                    : ""));
        }

        nodes.forEach(node -> checkDeletions(node, schemas.apply(node)));
        // This refuses a view before any file is written.
        List<String> viewWarnings = nodes.stream()
                .map(schemas)
                .distinct()
                .flatMap(schema -> new SchemaFiles(schema).listWarnings().stream())
                .distinct()
                .toList();
        Path output = createEmptyDirectory(request.outputDirectory());
        Omissions omissions = new Omissions();
        List<NodeDirectory> directories = new ArrayList<>();
        for (SavedNode node : nodes) {
            directories.add(downloadNode(
                    root, HostId.fromBytes(node.getNode().getHostId()), schemas.apply(node), output, omissions));
        }
        if (provenSchema != null) {
            for (RoleCopy copy : root.getRoleCopiesList()) {
                if (request.node().isEmpty() && request.selection().mayMatchKeyspace(SystemKeyspaces.AUTH)) {
                    directories.add(
                            downloadNode(root, HostId.fromBytes(copy.getHostId()), provenSchema, output, omissions));
                }
            }
            new SchemaFiles(provenSchema).writeFiles(omissions.createSchemaDirectory(output));
        }
        omissions.requireNone(output);
        return new DownloadResult(
                backup.id().value(),
                output.toString(),
                directories.size(),
                tableNames.size(),
                directories.stream().mapToLong(NodeDirectory::getSstableCount).sum(),
                directories.stream().mapToLong(NodeDirectory::getTotalBytes).sum(),
                droppedTables,
                Stream.concat(listWarnings(backup, root, request.selection()).stream(), viewWarnings.stream())
                        .toList());
    }

    private void checkDeletions(SavedNode node, ClusterSchema schema) {
        List<String> problems = OmittedDeletions.findProblems(store, List.of(node), schema.getTablesList());
        if (!problems.isEmpty()) {
            throw new InvalidInputException(
                    String.join("; ", problems) + "; --exclude it, or use `schemafence restore --allow-incomplete`");
        }
    }

    /** Returns the message for {@link DownloadResult#droppedTables()}, which must not be empty. */
    public static String describeDroppedTables(List<String> droppedTables) {
        return "Tables dropped during the backup are not downloaded, and restore --dropped restores them: "
                + String.join(", ", droppedTables);
    }

    static List<String> listDroppedTables(RootManifest root, TableSelection selection) {
        return root.getDroppedTablesList().stream()
                .map(StandaloneTable::getTable)
                .filter(table -> !table.hasView() && selection.matches(table.getKeyspace(), table.getName()))
                .map(table -> table.getKeyspace() + "." + table.getName())
                .distinct()
                .sorted()
                .toList();
    }

    private NodeDirectory downloadNode(
            RootManifest root, HostId hostId, ClusterSchema schema, Path output, Omissions omissions)
            throws IOException {
        ExecutorService manifestReaders = Executors.newFixedThreadPool(MANIFEST_THREAD_COUNT);
        SourceNodes sources = new SourceNodes(store, root, manifestReaders, output);
        Map<String, Map<HostId, ImmutableRangeSet<Long>>> ownership = new HashMap<>();
        List<PlannedTable> tables = new ArrayList<>();
        for (TableDefinition table : schema.getTablesList()) {
            tables.add(PlannedTable.create(
                    table.toByteString(),
                    table.getKeyspace(),
                    ownership.computeIfAbsent(
                            table.getKeyspace(),
                            keyspace -> sources.findReplicas(keyspace, TokenRanges.WHOLE_RING, Optional.of(hostId))),
                    TokenRanges.WHOLE_RING,
                    List.of(new TargetDisk(0, TokenRanges.WHOLE_RING))));
        }
        Path path = Files.createDirectory(output.resolve(hostId.toString()), DurableDirectories.MODE);
        NodeDirectory directory = new NodeDirectory(path, omissions);
        // Like cp, a download leaves syncing to the operating system.
        BuildSstableRequest options = BuildSstableRequest.newBuilder()
                .setCounterSalt(root.getBackupId())
                .build();
        try (sources;
                CachingPackStore packs =
                        new CachingPackStore(store, output, computeCacheBytes(sources, hostId, tables, output));
                StagingPipeline pipeline = new StagingPipeline(resources, packs, options, path, directory)) {
            pipeline.stageTables(sources, tables);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("The download was interrupted", e);
        } finally {
            manifestReaders.shutdownNow();
        }
        if (!root.hasSchema()) {
            new SchemaFiles(schema).writeFiles(omissions.createSchemaDirectory(path));
        }
        return directory;
    }

    private static long computeCacheBytes(SourceNodes sources, HostId hostId, List<PlannedTable> tables, Path output) {
        return sources.computeSelectedFraction(hostId, tables) < CachingPackStore.MIN_SELECTED_FRACTION
                ? 0
                : Math.min(MAX_CACHE_BYTES, output.toFile().getUsableSpace() / CACHE_SPACE_DIVISOR);
    }

    private ClusterSchema readNodeSchema(SavedNode node) {
        try {
            return ClusterSchema.parseFrom(new PackReader(store)
                    .readFile(NodeManifests.read(store, node.getManifest())
                            .getNodeSchema()
                            .getSchema()));
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(
                    "The schema of node " + node.getNode().getAddress() + " is unreadable", e);
        }
    }

    private static List<SavedNode> selectNodes(RootManifest root, Optional<HostId> hostId) {
        List<SavedNode> nodes = root.getNodesList().stream()
                .filter(node -> hostId.isEmpty()
                        || hostId.get().toBytes().equals(node.getNode().getHostId()))
                .toList();
        if (nodes.isEmpty() && hostId.isPresent()) {
            throw new InvalidInputException("Backup " + root.getBackupId() + " holds no data of node " + hostId.get());
        }
        return nodes;
    }

    /** The stored schema also defines the tables that the backup has excluded or the recovery point has omitted, which would look empty. */
    private static ClusterSchema selectTables(ClusterSchema schema, RootManifest root, TableSelection selection) {
        TableSelection saved = RootManifests.getSelection(root);
        Set<TableId> omittedIds = RootManifests.getOmittedTableIds(root);
        selection.checkExcludeCase(schema.getTablesList().stream()
                .map(table -> table.getKeyspace() + "." + table.getName())
                .toList());
        TableSelection notExcluded = new TableSelection(List.of(), selection.excludes());
        List<TableDefinition> available = schema.getTablesList().stream()
                .filter(table -> !omittedIds.contains(TableId.fromBytes(table.getId())))
                .filter(table -> saved.matches(table.getKeyspace(), table.getName()))
                .filter(table -> notExcluded.matches(table.getKeyspace(), table.getName()))
                .toList();
        Set<ByteString> availableIds =
                available.stream().map(TableDefinition::getId).collect(Collectors.toSet());
        // A view can neither be created nor built without its base table.
        Set<ByteString> selectedIds = available.stream()
                .filter(table -> selection.selectsRows(table.getKeyspace(), table.getName()))
                .map(table -> table.hasView()
                        ? List.of(table.getId(), table.getView().getBaseTableId())
                        : List.of(table.getId()))
                .filter(availableIds::containsAll)
                .flatMap(List::stream)
                .collect(Collectors.toSet());
        List<TableDefinition> tables = available.stream()
                .filter(table -> selectedIds.contains(table.getId()))
                .toList();
        Set<String> keyspaces =
                tables.stream().map(TableDefinition::getKeyspace).collect(Collectors.toSet());
        return schema.toBuilder()
                .clearTables()
                .addAllTables(tables)
                .clearKeyspaces()
                .addAllKeyspaces(schema.getKeyspacesList().stream()
                        .filter(keyspace -> selection.isWholeCluster() || keyspaces.contains(keyspace.getName()))
                        .toList())
                .build();
    }

    private static List<String> listWarnings(BackupEntry backup, RootManifest root, TableSelection selection) {
        List<String> warnings = new ArrayList<>();
        backup.findReason()
                .ifPresent(reason -> warnings.add("The backup is " + backup.getStatus() + ": " + reason.message()));
        root.getTableProblemsList().stream()
                .filter(problem -> selection.matches(problem.getKeyspace(), problem.getTable()))
                .forEach(problem ->
                        warnings.add(problem.getKeyspace() + "." + problem.getTable() + ": " + problem.getDetail()));
        return warnings;
    }

    static Path createEmptyDirectory(Path directory) throws IOException {
        if (Files.exists(directory)
                && (!Files.isDirectory(directory)
                        || !MoreFiles.listFiles(directory).isEmpty())) {
            throw new InvalidInputException(
                    "The output directory " + directory + " exists and is not an empty directory");
        }
        return Files.createDirectories(directory, DurableDirectories.MODE).toRealPath();
    }
}
