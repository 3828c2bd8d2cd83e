package io.schemafence.plugin.schema;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.cassandra.audit.AuditLogContext;
import org.apache.cassandra.audit.AuditLogEntryType;
import org.apache.cassandra.cql3.CQLStatement;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.statements.schema.AlterKeyspaceStatement;
import org.apache.cassandra.cql3.statements.schema.CreateKeyspaceStatement;
import org.apache.cassandra.cql3.statements.schema.KeyspaceAttributes;
import org.apache.cassandra.io.util.DataInputBuffer;
import org.apache.cassandra.service.ClientState;
import org.apache.cassandra.utils.FBUtilities;
import org.jspecify.annotations.Nullable;

/**
 * A schema statement of the metadata log.
 *
 * @param name the table or view, if the statement has one
 * @param replication the options that a keyspace statement sets, as they were written, or empty
 */
public record LoggedStatement(
        AuditLogEntryType type, String keyspace, @Nullable String name, Map<String, String> replication) {
    /** All versions up to this one start with the session's keyspace and the statement. */
    private static final int MAX_VERSION = 9;

    private static final Pattern RELEVANT_KEYWORD = Pattern.compile("(?i)\\b(?:create|keyspace|schema)\\b");

    /** Returns empty, without parsing it, for a statement that neither creates anything nor concerns a keyspace. */
    public static Optional<LoggedStatement> parseEntry(ByteBuffer transformation) throws IOException {
        return parseStatement(transformation, RELEVANT_KEYWORD).map(statement -> {
            AuditLogContext context = statement.getAuditLogContext();
            return new LoggedStatement(
                    context.auditLogEntryType, context.keyspace, context.scope, readReplication(statement));
        });
    }

    /** Returns the statement of a schema change, or empty if its text has no match of {@code relevantText}. */
    public static Optional<CQLStatement> parseStatement(ByteBuffer transformation, Pattern relevantText)
            throws IOException {
        try (DataInputBuffer input = new DataInputBuffer(transformation, true)) {
            int version = input.readUnsignedVInt32();
            if (version < 0 || version > MAX_VERSION) {
                throw new IOException(
                        "The entry has serialization version " + version + ", expected 0 to " + MAX_VERSION);
            }
            String sessionKeyspace = input.readBoolean() ? input.readUTF() : null;
            String cql = input.readUTF();
            if (!relevantText.matcher(cql).find()) {
                return Optional.empty();
            }
            return Optional.of(QueryProcessor.getStatement(cql, ClientState.forInternalCalls(sessionKeyspace)));
        }
    }

    /** Cassandra has no accessor for a statement's options, and applying it would validate it against today's cluster. */
    @SuppressWarnings("unchecked")
    private static Map<String, String> readReplication(CQLStatement statement) {
        if (!(statement instanceof CreateKeyspaceStatement || statement instanceof AlterKeyspaceStatement)) {
            return Map.of();
        }
        try {
            Method getter = KeyspaceAttributes.class.getDeclaredMethod("getAllReplicationOptions");
            getter.setAccessible(true);
            return (Map<String, String>) getter.invoke(
                    FBUtilities.getProtectedField(statement.getClass(), "attrs").get(statement));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
