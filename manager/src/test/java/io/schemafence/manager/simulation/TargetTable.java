package io.schemafence.manager.simulation;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.WriteBlock;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.schema.DefinitionDigest;
import io.schemafence.protocol.schema.SchemaChange;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;

/** The schema and grants of the one table that a simulated restore concerns. It interprets statements by their first words. */
final class TargetTable {
    static final KeyspaceDefinition KEYSPACE = KeyspaceDefinition.newBuilder()
            .setName("shop")
            .putReplication("class", "SimpleStrategy")
            .build();
    static final TableDefinition ORIGINAL = createDefinition(1);
    static final TableDefinition RESTORED = createDefinition(2);

    private final PlantedRestoreBug bug;
    private final Runnable dropListener;
    /** Null while no table has the name. */
    private TableDefinition definition;

    private long tableEpoch;
    long epoch = 1;
    private long guardWriteMicros;
    private long guardRemovalMicros;
    boolean granted;

    TargetTable(boolean exists, PlantedRestoreBug bug, Runnable dropListener) {
        this.bug = bug;
        this.dropListener = dropListener;
        definition = exists ? ORIGINAL : null;
        granted = exists;
    }

    Optional<TableDefinition> findDefinition() {
        return Optional.ofNullable(definition);
    }

    /** Returns the ID of the table that has the name now, or an empty one. */
    ByteString getId() {
        return findDefinition().map(TableDefinition::getId).orElse(ByteString.EMPTY);
    }

    boolean isMarked() {
        return definition != null && !definition.getFillingRestoreId().isEmpty();
    }

    boolean isBlocked() {
        return definition != null && definition.getTriggersCount() > 0;
    }

    /** Leaves the definition as it is, as a pair of statements does that undo each other. */
    void alterAndRevert() {
        setDefinition(definition);
    }

    void dropTriggers() {
        if (isBlocked()) {
            setDefinition(definition.toBuilder().clearTriggers().build());
        }
    }

    void applyChange(SchemaChange change) {
        if (isPreconditionTrue(change)) {
            change.getStatementsList().forEach(this::applyStatement);
        }
    }

    boolean isRejected(SchemaChange change) {
        return isPreconditionTrue(change)
                && change.getUnchangedSinceEpoch() != 0
                && tableEpoch > change.getUnchangedSinceEpoch()
                && bug != PlantedRestoreBug.MARK_IGNORES_EPOCH;
    }

    private boolean isPreconditionTrue(SchemaChange change) {
        return switch (change.getPrecondition()) {
            case TABLE_ABSENT -> definition == null;
            case SAME_TABLE_ID -> getId().equals(change.getTableId());
            case SAME_DEFINITION ->
                definition != null && DefinitionDigest.computeDigest(definition).equals(change.getDefinitionDigest());
            case NONE, UNRECOGNIZED -> throw new AssertionError("Unguarded change " + change);
        };
    }

    private void applyStatement(String cql) {
        String restoreId = Pattern.compile("restore-\\w+-\\w+")
                .matcher(cql)
                .results()
                .map(result -> result.group())
                .findFirst()
                .orElse("");
        switch (String.join(" ", Splitter.on(' ').splitToList(cql).subList(0, 2))) {
            case "CREATE TABLE" ->
                setDefinition(
                        RESTORED.toBuilder().setFillingRestoreId(restoreId).build());
            case "ALTER TABLE" ->
                setDefinition(
                        definition.toBuilder().setFillingRestoreId(restoreId).build());
            case "CREATE TRIGGER" ->
                setDefinition(definition.toBuilder()
                        .putTriggers(restoreId, WriteBlock.TRIGGER_CLASS)
                        .build());
            case "DROP TRIGGER" ->
                setDefinition(definition.toBuilder().removeTriggers(restoreId).build());
            case "DROP TABLE" -> {
                setDefinition(null);
                revokeGrants();
                dropListener.run();
            }
            default -> throw new AssertionError("Unexpected statement " + cql);
        }
    }

    void writeGuard(long timestampMicros) {
        guardWriteMicros = Math.max(guardWriteMicros, timestampMicros);
    }

    void removeGuard(long timestampMicros) {
        guardRemovalMicros = Math.max(guardRemovalMicros, timestampMicros);
    }

    boolean isGuarded() {
        return guardWriteMicros > guardRemovalMicros;
    }

    void revokeGrants() {
        granted &= isGuarded() && bug != PlantedRestoreBug.DROP_IGNORES_GUARD;
    }

    private void setDefinition(TableDefinition newDefinition) {
        definition = newDefinition;
        tableEpoch = ++epoch;
    }

    private static TableDefinition createDefinition(int idNumber) {
        return TableDefinition.newBuilder()
                .setId(new TableId(new UUID(0, idNumber)).toBytes())
                .setKeyspace("shop")
                .setName("orders")
                .addColumns(ColumnDefinition.newBuilder()
                        .setName("id")
                        .setKind(ColumnKind.COLUMN_KIND_PARTITION_KEY)
                        .setType(DataType.newBuilder()
                                .setKind(DataType.Kind.NATIVE)
                                .setName("int")))
                .build();
    }
}
