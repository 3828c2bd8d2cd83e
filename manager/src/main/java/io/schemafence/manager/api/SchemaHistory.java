package io.schemafence.manager.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import io.schemafence.manager.restore.BackupReader;
import io.schemafence.manager.restore.RestoreRefusedException;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.repository.Repository;
import io.schemafence.repository.backup.BackupView;
import io.schemafence.repository.backup.BackupViews;
import io.schemafence.repository.backup.SourceResolver;
import io.schemafence.repository.backup.Sources;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.cql.SchemaDiff;
import io.schemafence.repository.cql.SchemaDifference;
import io.schemafence.repository.cql.SchemaScript;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreTasks;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/** Finds how the schema changed from backup to backup. A backup is named by its ID or as {@code latest}. */
public final class SchemaHistory {
    private static final int HASH_DIGIT_COUNT = 12;

    private final Repository repository;
    private final BackupReader reader;

    public SchemaHistory(Repository repository) {
        this.repository = repository;
        this.reader = new BackupReader(repository.getStore());
    }

    /** A backup's schema as CQL. It is not {@code proven} if the backup is data-only. */
    public record SchemaView(BackupId backupId, long epoch, boolean proven, String cql) {}

    /** What changed from the schema of backup {@code from} to that of backup {@code to}. */
    public record SchemaComparison(BackupId from, BackupId to, List<SchemaDifference> differences) {}

    private record Holder(BackupEntry source, TableDefinition table, boolean isWhole) {
        boolean supersedes(Holder earlier) {
            return isWhole && table.equals(earlier.table);
        }
    }

    public SchemaView showSchema(String backupName) {
        BackupEntry backup = new SourceResolver(
                        repository.getStore(), repository.getCatalog().read())
                .resolveNewest(backupName);
        ClusterSchema schema = readSchema(backup);
        return new SchemaView(
                backup.id(),
                schema.getEpoch(),
                backup.requireResult().schemaEpoch() != null,
                SchemaScript.render(schema));
    }

    public SchemaComparison compareSchemas(String fromName, String toName) {
        CatalogState state = repository.getCatalog().read();
        BackupEntry from = new SourceResolver(repository.getStore(), state).resolveNewest(fromName);
        BackupEntry to = new SourceResolver(repository.getStore(), state).resolveNewest(toName);
        return new SchemaComparison(from.id(), to.id(), SchemaDiff.compare(readSchema(from), readSchema(to)));
    }

    /**
     * Returns the backups that hold {@code keyspace.table}, oldest first, and the last recovery point that holds each of its
     * definitions. Each has two more fields: {@code table_id}, which changes when the table is created again, and {@code
     * definition_hash}, which changes with its definition.
     */
    public List<JsonNode> listSourcesOfTable(String qualifiedName) {
        String[] names = qualifiedName.split("\\.");
        if (!qualifiedName.matches("\\w+\\.\\w+")) {
            throw new InvalidInputException("table must be KEYSPACE.TABLE, but is '" + qualifiedName + "'");
        }
        CatalogState state = repository.getCatalog().read();
        ObjectStore store = repository.getStore();
        Sources sources = new Sources(store, state);
        TableFinder finder = new TableFinder(store, qualifiedName);
        List<Holder> holders = StoreTasks.mapConcurrently(
                        store.getRequestExecutor(),
                        sources.listIds(),
                        id -> sources.findEntry(id)
                                .filter(source -> source.isCommitted()
                                        && source.parameters().selection().matches(names[0], names[1]))
                                .flatMap(source -> findHolder(finder, state, source)))
                .stream()
                .flatMap(Optional::stream)
                .sorted(Comparator.comparing(Holder::source, Sources.OLDEST_FIRST))
                .toList();
        return IntStream.range(0, holders.size())
                .filter(index ->
                        state.findBackup(holders.get(index).source().id()).isPresent()
                                || index == holders.size() - 1
                                || !holders.get(index + 1).supersedes(holders.get(index)))
                .mapToObj(holders::get)
                .map(holder -> addTableFields(
                        BackupViews.describeEntry(state, sources.addDamage(holder.source())), holder.table()))
                .toList();
    }

    private static JsonNode addTableFields(BackupView view, TableDefinition table) {
        return ((ObjectNode) ApiJson.toTree(view))
                .put("table_id", TableId.fromBytes(table.getId()).toString())
                .put(
                        "definition_hash",
                        Hashing.sha256()
                                .hashBytes(table.toByteArray())
                                .toString()
                                .substring(0, HASH_DIGIT_COUNT));
    }

    /** A backup is listed even if it cannot restore the table. */
    private Optional<Holder> findHolder(TableFinder finder, CatalogState state, BackupEntry source) {
        try {
            RootManifest root = RootManifests.read(
                    repository.getStore(), source.requireResult().rootManifest());
            return (root.hasSchema()
                            ? finder.findTable(root.getSchema())
                            : finder.findTable(reader.readNewestSchema(root)))
                    .filter(source.parameters().selection()::matchesDefinition)
                    .map(table -> new Holder(source, table, Sources.holdsTable(source, root, table)))
                    .filter(holder ->
                            holder.isWhole() || state.findBackup(source.id()).isPresent());
        } catch (ObjectNotFoundException | CorruptObjectException | RestoreRefusedException e) {
            LoggerFactory.getLogger(SchemaHistory.class)
                    .warn("{} is left out, because its schema is unreadable: {}", source.id(), e.getMessage());
            return Optional.empty();
        }
    }

    private ClusterSchema readSchema(BackupEntry backup) {
        return reader.readNewestSchema(
                RootManifests.read(repository.getStore(), backup.requireResult().rootManifest()));
    }
}
