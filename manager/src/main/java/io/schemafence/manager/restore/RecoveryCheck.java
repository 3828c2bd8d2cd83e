package io.schemafence.manager.restore;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.schema.SchemaClient;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.backup.Sources;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.OwnershipEvents;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.catalog.RecoveryState;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out whether a cluster that adopts a repository has restored from it. A read-only restore leaves no catalog record, so the nodes are asked. */
final class RecoveryCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryCheck.class);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(5);

    private final RestoreDependencies dependencies;
    private final BackupReader reader;
    private final CatalogState state;
    private final BackupHistory history;
    private final RecoveryPoints points;
    private final ClusterIdentity adopter;

    RecoveryCheck(RestoreDependencies dependencies, BackupReader reader, CatalogState state, ClusterIdentity adopter) {
        this.dependencies = dependencies;
        this.reader = reader;
        this.state = state;
        this.adopter = adopter;
        history = new BackupHistory(state);
        points = new RecoveryPoints(dependencies.store());
    }

    OwnershipEvents.RepositoryAdopted planAdoption() throws InterruptedException {
        List<RecoveryState.Adoption> pending = state.recovery().listPendingAdoptions();
        if (pending.isEmpty() && state.acceptsCluster(adopter)) {
            return new OwnershipEvents.RepositoryAdopted(adopter);
        }
        List<BackupEntry> backups = pending.isEmpty()
                ? history.listRecoverySources()
                : Lists.reverse(pending).stream()
                        .flatMap(adoption -> state.findBackup(adoption.backupId()).stream())
                        .toList();
        Optional<BackupEntry> point = pending.isEmpty()
                ? points.findNewestPoint(state).filter(this::isOfRestoredCluster)
                : pending.stream()
                        .flatMap(adoption -> Stream.ofNullable(adoption.pointId()))
                        .findAny()
                        .flatMap(this::findSource);
        return new OwnershipEvents.RepositoryAdopted(
                adopter,
                Lists.transform(Lists.reverse(selectUnrestored(backups, point)), BackupEntry::id),
                point.map(BackupEntry::id).orElse(null));
    }

    /** Checks each table against its newest source. A table that only {@code point} has counts for the backup of its name. */
    private List<BackupEntry> selectUnrestored(List<BackupEntry> newestFirst, Optional<BackupEntry> point)
            throws InterruptedException {
        // A point has the position of the last record before it, so the stable sort keeps it ahead of that backup.
        List<BackupEntry> sources = Stream.concat(point.stream(), newestFirst.stream())
                .sorted(Comparator.comparingLong(source -> -source.start().position()))
                .toList();
        Set<BackupId> unrestoredIds = new HashSet<>();
        List<BackupEntry> newerSources = new ArrayList<>();
        try {
            for (BackupEntry source : sources) {
                for (TableName name : findUnrestoredTables(source, newerSources)) {
                    newestFirst.stream()
                            .filter(backup -> backup.restoresTable(name.toString()))
                            .findFirst()
                            .or(() -> newestFirst.stream().findFirst())
                            .ifPresent(backup -> unrestoredIds.add(backup.id()));
                }
                newerSources.add(source);
            }
        } catch (AgentException | StoreException e) {
            LOGGER.warn(
                    "The former owner's last backups count as not restored, because the check failed: {}",
                    e.getMessage());
            return newestFirst;
        }
        return newestFirst.stream()
                .filter(backup -> unrestoredIds.contains(backup.id()))
                .toList();
    }

    /** Returns the tables of {@code source}, outside those of {@code newerSources}, whose keyspace or saved data the cluster lacks. */
    private Set<TableName> findUnrestoredTables(BackupEntry source, List<BackupEntry> newerSources)
            throws InterruptedException {
        RootManifest root =
                RootManifests.read(dependencies.store(), source.requireResult().rootManifest());
        Map<TableName, TableId> savedIds = indexIds(
                reader.readNewestSchema(root),
                name -> !SystemKeyspaces.contains(name.keyspace())
                        && source.restoresTable(name.toString())
                        && newerSources.stream().noneMatch(newer -> newer.restoresTable(name.toString())));
        if (savedIds.isEmpty()) {
            return Set.of();
        }
        TargetNodes nodes = dependencies.discoverNodes(RETRY_TIMEOUT);
        SchemaClient client = new SchemaClient(nodes);
        ClusterSchema schema = client.describeSchema(
                        savedIds.keySet().stream().map(TableName::keyspace).collect(toSet()))
                .getSchema();
        Map<TableName, TableId> liveIds = indexIds(schema, savedIds::containsKey);
        if (liveIds.isEmpty()) {
            return savedIds.keySet();
        }
        Epoch epoch = new Epoch(schema.getEpoch());
        Set<String> presentNames = new HashSet<>();
        RestoreRecords.readTables(nodes, liveIds.values(), epoch)
                .asMap()
                .forEach((id, names) -> findSource(id)
                        .filter(this::isOfRestoredCluster)
                        .ifPresent(restored -> presentNames.addAll(names)));
        if (mayHaveFormerDisks() && savedIds.entrySet().containsAll(liveIds.entrySet())) {
            presentNames.addAll(client.findTablesWrittenBefore(
                    liveIds.values(), epoch, requireNonNull(source.end()).time()));
            // A cluster that has only changed its addresses may have dropped tables since.
            Sets.difference(savedIds.keySet(), liveIds.keySet()).forEach(name -> presentNames.add(name.toString()));
        }
        schema.getTablesList().stream()
                .filter(table -> !table.getFillingRestoreId().isEmpty())
                .forEach(table -> presentNames.remove(TableName.of(table).toString()));
        Set<String> liveKeyspaces = schema.getKeyspacesList().stream()
                .map(KeyspaceDefinition::getName)
                .collect(toSet());
        Supplier<Set<TableId>> idsWithData = Suppliers.memoize(() -> root.getNodesList().parallelStream()
                .flatMap(this::streamTablesWithData)
                .collect(toSet()));
        return savedIds.keySet().stream()
                .filter(name -> !liveKeyspaces.contains(name.keyspace())
                        || (!presentNames.contains(name.toString())
                                && idsWithData.get().contains(savedIds.get(name))))
                .collect(toSet());
    }

    /** Table IDs repeat across clusters, so they identify the source only with a fingerprint. */
    private boolean mayHaveFormerDisks() {
        return state.recovery().listPendingAdoptions().isEmpty()
                && !Collections.disjoint(
                        state.listOwnerFingerprints(), adopter.indexNodes().keySet());
    }

    private Optional<BackupEntry> findSource(BackupId id) {
        return new Sources(dependencies.store(), state).findEntry(id);
    }

    private boolean isOfRestoredCluster(BackupEntry source) {
        return history.findUnrestoredPredecessor(source).isEmpty();
    }

    private Stream<TableId> streamTablesWithData(SavedNode node) {
        NodeManifestReader manifest = NodeManifestReader.open(dependencies.store(), node.getManifest());
        return Stream.concat(
                        Stream.of(manifest),
                        manifest.getManifest().getLogRunsList().stream()
                                .map(run -> NodeManifestReader.forRun(dependencies.store(), run)))
                .flatMap(part -> part.getTableSizes().entrySet().stream())
                .filter(size -> size.getValue() > 0)
                .map(Map.Entry::getKey);
    }

    private static Map<TableName, TableId> indexIds(ClusterSchema schema, Predicate<TableName> filter) {
        return schema.getTablesList().stream()
                .filter(table -> !table.hasView() && filter.test(TableName.of(table)))
                .collect(toMap(TableName::of, table -> TableId.fromBytes(table.getId())));
    }
}
