package io.schemafence.plugin.ddl;

import io.schemafence.protocol.schema.SchemaChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.cassandra.db.marshal.UserType;
import org.apache.cassandra.exceptions.InvalidRequestException;
import org.apache.cassandra.exceptions.RequestValidationException;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.Keyspaces;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.Tables;
import org.apache.cassandra.schema.Types;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Applies schema changes to a copy of one keyspace, with Cassandra's own statement classes. Each statement sees only its
 * own table, because it copies every table that it sees.
 */
final class SchemaDraft {
    private static final Pattern VIEW_CREATION = Pattern.compile("CREATE MATERIALIZED VIEW (\\S+)");

    private final ClusterMetadata base;
    private final String keyspaceName;
    private final List<SchemaChange> changes = new ArrayList<>();
    private final Map<String, TableMetadata> tables = new LinkedHashMap<>();
    /** Current except for its tables. Null until the keyspace is created. */
    private @Nullable KeyspaceMetadata keyspace;

    private boolean changed;

    SchemaDraft(ClusterMetadata base, String keyspaceName) {
        this.base = base;
        this.keyspaceName = keyspaceName;
        keyspace = base.schema.getKeyspaces().getNullable(keyspaceName);
        if (keyspace != null) {
            keyspace.tables.forEach(table -> tables.put(table.name, table));
        }
    }

    static Collection<List<SchemaChange>> groupByKeyspace(List<SchemaChange> changes) {
        return changes.stream()
                .collect(Collectors.groupingBy(SchemaChange::getKeyspace, LinkedHashMap::new, Collectors.toList()))
                .values();
    }

    /** Returns a draft with {@code changes}, which are at least one, all on the same keyspace. */
    static SchemaDraft createDraft(ClusterMetadata base, List<SchemaChange> changes) {
        SchemaDraft draft = new SchemaDraft(base, changes.get(0).getKeyspace());
        changes.forEach(draft::applyChange);
        return draft;
    }

    /** Applies all statements of {@code change}, or none if its precondition is false or one of them throws. */
    void applyChange(SchemaChange change) {
        changes.add(change);
        TableMetadata table = tables.get(change.getTableName());
        if (!ChangeRules.isPreconditionTrue(change, table)) {
            return;
        }
        Keyspaces visible = keyspace == null
                ? Keyspaces.none()
                : Keyspaces.of(keyspace.withSwapped(table == null ? Tables.none() : Tables.of(table)));
        for (String cql : change.getStatementsList()) {
            try {
                visible = ChangeRules.applyStatement(
                        ChangeRules.prepareStatement(change, cql),
                        cql,
                        new ClusterMetadata(base.partitioner, base.directory, new DistributedSchema(visible)));
            } catch (RequestValidationException e) {
                Matcher view = VIEW_CREATION.matcher(cql);
                throw view.lookingAt()
                        ? new InvalidRequestException(
                                e.getMessage() + " (in view " + view.group(1) + ", which --exclude leaves out)", e)
                        : e;
            }
        }
        Types previousTypes = keyspace == null ? Types.none() : keyspace.types;
        keyspace = visible.get(keyspaceName).orElseThrow();
        for (UserType type : keyspace.types) {
            if (previousTypes
                    .get(type.name)
                    .filter(previous -> previous.size() != type.size())
                    .isPresent()) {
                tables.replaceAll((name, hiddenTable) -> hiddenTable.withUpdatedUserType(type));
            }
        }
        tables.remove(change.getTableName());
        keyspace.tables.forEach(changedTable -> tables.put(changedTable.name, changedTable));
        changed = true;
    }

    /** Returns the same changes applied to {@code metadata}: this draft, if the keyspace is the same object there. */
    @SuppressWarnings("ReferenceEquality") // Cassandra's equals methods ignore some fields.
    SchemaDraft rebaseOnto(ClusterMetadata metadata) {
        return metadata.schema.getKeyspaces().getNullable(keyspaceName)
                        == base.schema.getKeyspaces().getNullable(keyspaceName)
                ? this
                : createDraft(metadata, changes);
    }

    boolean isChanged() {
        return changed;
    }

    /** Returns the changed keyspace, after the checks that span tables, such as that index names are unique. */
    KeyspaceMetadata buildKeyspace() {
        KeyspaceMetadata complete = Objects.requireNonNull(keyspace).withSwapped(Tables.of(tables.values()));
        complete.validate(base);
        return complete;
    }
}
