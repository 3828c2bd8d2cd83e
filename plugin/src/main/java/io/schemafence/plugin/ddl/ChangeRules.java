package io.schemafence.plugin.ddl;

import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.format.WriteBlock;
import io.schemafence.protocol.schema.DefinitionDigest;
import io.schemafence.protocol.schema.FillMark;
import io.schemafence.protocol.schema.SchemaChange;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.statements.schema.AlterSchemaStatement;
import org.apache.cassandra.db.TypeSizes;
import org.apache.cassandra.exceptions.InvalidRequestException;
import org.apache.cassandra.schema.Keyspaces;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.service.ClientState;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.jspecify.annotations.Nullable;

/** Decides whether a schema change may run, whichever way it is then committed. */
final class ChangeRules {
    private static final SchemaConverter CONVERTER = new SchemaConverter();

    /** Cassandra logs a statement with {@code writeUTF}, and asserts that its length fits a signed short. */
    private static final int MAX_STATEMENT_BYTES = TypeSizes.class.desiredAssertionStatus() ? 32_767 : 65_535;

    private ChangeRules() {}

    /** Evaluates the precondition against {@code table}, which now has the change's table name. */
    static boolean isPreconditionTrue(SchemaChange change, @Nullable TableMetadata table) {
        return switch (change.getPrecondition()) {
            case NONE -> true;
            case TABLE_ABSENT -> table == null;
            case SAME_TABLE_ID ->
                table != null
                        && SchemaConverter.convertId(table.id).equals(change.getTableId())
                        && requireUnchanged(
                                change,
                                table,
                                "a client has altered it or removed its write block since the safety backup began");
            case SAME_DEFINITION ->
                table != null
                        && DefinitionDigest.computeDigest(CONVERTER.convertTable(table))
                                .equals(change.getDefinitionDigest())
                        && requireUnchanged(
                                change,
                                table,
                                "another restore or client has changed it since this restore was planned");
            case UNRECOGNIZED ->
                throw new IllegalArgumentException("Unknown precondition " + change.getPreconditionValue());
        };
    }

    private static boolean requireUnchanged(SchemaChange change, TableMetadata table, String rejection) {
        if (change.getUnchangedSinceEpoch() != 0 && table.epoch.getEpoch() > change.getUnchangedSinceEpoch()) {
            throw new InvalidRequestException(rejection);
        }
        return true;
    }

    /** Parses and validates {@code cql}, which must be DDL on the change's keyspace, and that no system keyspace. */
    static AlterSchemaStatement prepareStatement(SchemaChange change, String cql) {
        if (SchemaConstants.isSystemKeyspace(change.getKeyspace())) {
            throw new InvalidRequestException("it is a system keyspace");
        }
        ClientState client = ClientState.forInternalCalls();
        if (!(QueryProcessor.getStatement(cql, client) instanceof AlterSchemaStatement statement)
                || !statement.keyspace().equals(change.getKeyspace())) {
            throw new InvalidRequestException("Not a schema change of keyspace " + change.getKeyspace() + ": " + cql);
        }
        if (!WriteBlock.isCreatedBy(cql) && !FillMark.isColumnMarkedBy(cql)) {
            statement.validate(client);
        }
        return statement;
    }

    /** Returns the schema after {@code statement}, which was prepared from {@code cql}. Rejects one that cannot be logged. */
    static Keyspaces applyStatement(AlterSchemaStatement statement, String cql, ClusterMetadata metadata) {
        Keyspaces keyspaces = statement.apply(metadata);
        // Other nodes log their own rendering of CREATE TABLE, which exists only after its application.
        int bytes = Math.max(TypeSizes.encodedUTF8Length(cql), TypeSizes.encodedUTF8Length(statement.cql()));
        if (bytes > MAX_STATEMENT_BYTES) {
            throw new InvalidRequestException(
                    "a statement has " + bytes + " bytes, but the metadata log accepts at most " + MAX_STATEMENT_BYTES);
        }
        return keyspaces;
    }

    static String describeRejection(SchemaChange change, Throwable cause) {
        String subject = change.getTableName().isEmpty()
                ? "keyspace " + change.getKeyspace()
                : "table " + change.getKeyspace() + "." + change.getTableName();
        return "The target rejects " + subject + ": " + cause.getMessage();
    }
}
