package io.schemafence.plugin.ddl;

import io.schemafence.protocol.format.WriteBlock;
import io.schemafence.protocol.schema.SchemaChange;
import io.schemafence.protocol.schema.SchemaChange.Precondition;
import org.apache.cassandra.cql3.statements.schema.AlterSchemaStatement;
import org.apache.cassandra.cql3.statements.schema.DropTableStatement;
import org.apache.cassandra.exceptions.ExceptionCode;
import org.apache.cassandra.exceptions.InvalidRequestException;
import org.apache.cassandra.schema.Keyspaces;
import org.apache.cassandra.schema.SchemaTransformation;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.sequences.DropAccordTable.TableReference;
import org.apache.cassandra.tcm.sequences.InProgressSequences;
import org.apache.cassandra.tcm.transformations.AlterSchema;
import org.apache.cassandra.tcm.transformations.PrepareDropAccordTable;

/**
 * Commits a schema change as one ordinary log entry per statement.
 *
 * <p>A CMS member executes a transformation against the metadata of epoch {@code n}, then appends it at {@code n + 1}
 * only if that position is free, and otherwise starts again. A precondition evaluated during that execution is
 * therefore atomic with the commit. The log holds only the statement's text.
 */
final class StatementCommit {
    private static final String PRECONDITION_FALSE = "The precondition of the schema change is false";

    private StatementCommit() {}

    static synchronized void commitChange(SchemaChange change) throws InterruptedException {
        SchemaChange guard = change;
        for (String cql : change.getStatementsList()) {
            GuardedStatement statement = new GuardedStatement(guard, ChangeRules.prepareStatement(change, cql), cql);
            ForwardedCommits.awaitCompletion();
            if (!commitStatement(statement)) {
                return;
            }
            if (change.getPrecondition() != Precondition.NONE
                    && change.getPrecondition() != Precondition.SAME_TABLE_ID) {
                guard = change.toBuilder()
                        .setPrecondition(Precondition.SAME_TABLE_ID)
                        .clearUnchangedSinceEpoch()
                        .build();
            }
        }
    }

    /** Returns false if the precondition was false. */
    private static boolean commitStatement(GuardedStatement guarded) {
        SchemaChange change = guarded.change();
        TableMetadata table =
                ClusterMetadata.current().schema.getTableMetadata(change.getKeyspace(), change.getTableName());
        if (guarded.statement() instanceof DropTableStatement
                && table != null
                && table.requiresAccordSupport()
                && ChangeRules.isPreconditionTrue(change, table)) {
            // Accord tables are dropped by a sequence of entries, each of which names the table's ID.
            TableReference reference = TableReference.from(table);
            ClusterMetadataService.instance().commit(new PrepareDropAccordTable(reference));
            InProgressSequences.finishInProgressSequences(reference);
            return true;
        }
        return ClusterMetadataService.instance().commit(new AlterSchema(guarded), metadata -> true, (code, reason) -> {
            if (PRECONDITION_FALSE.equals(reason)) {
                return false;
            }
            throw code == ExceptionCode.SERVER_ERROR
                    ? new IllegalStateException(reason)
                    : new InvalidRequestException(reason);
        });
    }

    private record GuardedStatement(SchemaChange change, AlterSchemaStatement statement, String text)
            implements SchemaTransformation {
        @Override
        public Keyspaces apply(ClusterMetadata metadata) {
            if (!ChangeRules.isPreconditionTrue(
                    change, metadata.schema.getTableMetadata(change.getKeyspace(), change.getTableName()))) {
                throw new InvalidRequestException(PRECONDITION_FALSE);
            }
            if (DropLeases.lacksLease(change)) {
                throw new InvalidRequestException(WriteBlock.DROP_LEASE_EXPIRED);
            }
            return ChangeRules.applyStatement(statement, text, metadata);
        }

        @Override
        public boolean compatibleWith(ClusterMetadata metadata) {
            return statement.compatibleWith(metadata);
        }

        /** Fails on a node that has left the CMS, which would forward the text without its precondition. */
        @Override
        public String cql() {
            SchemaChanges.requireCmsMember();
            return text;
        }

        @Override
        public String toString() {
            return "schemafence restore: " + statement;
        }
    }
}
