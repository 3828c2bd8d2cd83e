package io.schemafence.plugin.ddl;

import io.schemafence.protocol.schema.SchemaChange;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.Keyspaces;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.Tables;
import org.apache.cassandra.tcm.ClusterMetadata;

/**
 * Applies schema changes to a copy of one metadata's schema, with Cassandra's own statement classes. Each statement
 * sees only its own table, because it copies every table that it sees.
 */
final class SchemaDraft {
    private final ClusterMetadata base;
    private final Map<String, KeyspaceMetadata> changedKeyspaces = new HashMap<>();
    private final Map<String, Map<String, TableMetadata>> tablesByKeyspace = new HashMap<>();

    SchemaDraft(ClusterMetadata base) {
        this.base = base;
    }

    /** Applies all statements of {@code change}, or none if its precondition is false or one of them throws. */
    void applyChange(SchemaChange change) {
        Map<String, TableMetadata> tables = getTables(change.getKeyspace());
        TableMetadata table = tables.get(change.getTableName());
        if (!ChangeRules.isPreconditionTrue(change, table)) {
            return;
        }
        KeyspaceMetadata keyspace = changedKeyspaces.getOrDefault(
                change.getKeyspace(), base.schema.getKeyspaces().getNullable(change.getKeyspace()));
        Keyspaces visible = keyspace == null
                ? Keyspaces.none()
                : Keyspaces.of(keyspace.withSwapped(table == null ? Tables.none() : Tables.of(table)));
        for (String cql : change.getStatementsList()) {
            visible = ChangeRules.prepareStatement(change, cql)
                    .apply(new ClusterMetadata(base.partitioner, base.directory, new DistributedSchema(visible)));
        }
        KeyspaceMetadata changed = visible.get(change.getKeyspace()).orElseThrow();
        tables.remove(change.getTableName());
        changed.tables.forEach(changedTable -> tables.put(changedTable.name, changedTable));
        changedKeyspaces.put(changed.name, changed);
    }

    boolean isUnchanged() {
        return changedKeyspaces.isEmpty();
    }

    /** Returns whether every keyspace that this draft has read is the same object in {@code metadata}. */
    @SuppressWarnings("ReferenceEquality") // Cassandra's equals methods ignore some fields.
    boolean isApplicableTo(ClusterMetadata metadata) {
        return tablesByKeyspace.keySet().stream()
                .allMatch(name -> metadata.schema.getKeyspaces().getNullable(name)
                        == base.schema.getKeyspaces().getNullable(name));
    }

    /**
     * Returns the schema of {@code metadata}, to which this draft must be applicable, with the changes. Runs the checks
     * that span tables, such as that index names are unique.
     */
    Keyspaces buildKeyspaces(ClusterMetadata metadata) {
        Keyspaces keyspaces = metadata.schema.getKeyspaces();
        for (KeyspaceMetadata changed : changedKeyspaces.values()) {
            KeyspaceMetadata complete =
                    changed.withSwapped(Tables.of(getTables(changed.name).values()));
            complete.validate(metadata);
            keyspaces = keyspaces.withAddedOrUpdated(complete);
        }
        return keyspaces;
    }

    private Map<String, TableMetadata> getTables(String keyspaceName) {
        return tablesByKeyspace.computeIfAbsent(keyspaceName, name -> {
            Map<String, TableMetadata> tables = new LinkedHashMap<>();
            base.schema
                    .maybeGetKeyspaceMetadata(name)
                    .ifPresent(keyspace -> keyspace.tables.forEach(table -> tables.put(table.name, table)));
            return tables;
        });
    }
}
