package io.schemafence.plugin.ddl;

import static io.schemafence.plugin.ddl.TableGrants.executeQuery;

import com.google.protobuf.ByteString;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.fill.FillRecord;
import io.schemafence.protocol.schema.GrantGuard;
import java.util.List;
import java.util.function.Supplier;
import org.apache.cassandra.auth.DataResource;
import org.apache.cassandra.auth.FunctionResource;
import org.apache.cassandra.auth.IResource;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.cql3.functions.UDAggregate;
import org.apache.cassandra.cql3.functions.UDFunction;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.schema.SchemaChangeListener;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;

/**
 * Keeps Cassandra from revoking a resource's grants, which each node does when it applies a drop, however late.
 *
 * <p>{@code CassandraAuthorizer.revokeAllOn} reads the resource's roles from an index table, and deletes their grants in
 * one batch. A guard is an index row whose role is empty. That is no valid partition key, so Cassandra rejects the batch
 * and logs a warning. See journal/restore-races.md.
 */
public final class GrantGuards {
    private static final String INDEX_TABLE = "system_auth.resource_role_permissons_index";

    private GrantGuards() {}

    /** Until the result is closed, a client's drop of a restored table, keyspace or function revokes its grants as usual. */
    public static AutoCloseable watchDrops(Supplier<List<FillRecord>> records) {
        SchemaChangeListener listener = new DropListener(records);
        Schema.instance.registerListener(listener);
        return () -> Schema.instance.unregisterListener(listener);
    }

    static void writeGuard(GrantGuard guard) {
        for (String resource : guard.getResourcesMap().keySet()) {
            executeQuery(
                    "INSERT INTO " + INDEX_TABLE + " (resource, role) VALUES (?, '') USING TIMESTAMP ?",
                    resource,
                    guard.getTimestampMicros());
        }
    }

    static void removeGuard(GrantGuard guard) {
        guard.getResourcesMap().keySet().forEach(resource -> deleteRow(resource, guard));
    }

    static List<String> listGuardedResources() {
        return executeQuery("SELECT resource FROM " + INDEX_TABLE + " WHERE role = '' ALLOW FILTERING").stream()
                .map(row -> row.getString("resource"))
                .toList();
    }

    /** A later restore's guard has a higher timestamp, and stays. */
    private static void deleteRow(String resource, GrantGuard guard) {
        executeQuery(
                "DELETE FROM " + INDEX_TABLE + " USING TIMESTAMP ? WHERE resource = ? AND role = ''",
                guard.getTimestampMicros(),
                resource);
    }

    private record DropListener(Supplier<List<FillRecord>> records) implements SchemaChangeListener {
        @Override
        public void onDropTable(TableMetadata table, boolean dropData) {
            revokeGrants(DataResource.table(table.keyspace, table.name), SchemaConverter.convertId(table.id));
        }

        @Override
        public void onDropKeyspace(KeyspaceMetadata keyspace, boolean dropData) {
            revokeGrants(DataResource.keyspace(keyspace.name), ByteString.EMPTY);
            revokeGrants(DataResource.allTables(keyspace.name), ByteString.EMPTY);
            revokeGrants(FunctionResource.keyspace(keyspace.name), ByteString.EMPTY);
        }

        @Override
        public void onDropFunction(UDFunction function) {
            revokeGrants(FunctionResource.function(function), ByteString.EMPTY);
        }

        @Override
        public void onDropAggregate(UDAggregate aggregate) {
            revokeGrants(FunctionResource.function(aggregate), ByteString.EMPTY);
        }

        /** A node can apply a drop and a later creation in one step, so only {@code tableId} tells two tables apart. */
        private void revokeGrants(IResource resource, ByteString tableId) {
            for (FillRecord record : records.get()) {
                GrantGuard guard = record.getGrants().getGuard();
                if (tableId.equals(guard.getResourcesMap().get(resource.getName()))
                        && ClusterMetadata.current().epoch.getEpoch() > record.getEpoch()) {
                    try {
                        deleteRow(resource.getName(), guard);
                        DatabaseDescriptor.getAuthorizer().revokeAllOn(resource);
                    } catch (RuntimeException e) {
                        PluginThreads.logFailure("Cannot revoke the grants on " + resource, e);
                    }
                }
            }
        }
    }
}
