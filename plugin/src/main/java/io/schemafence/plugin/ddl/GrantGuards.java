package io.schemafence.plugin.ddl;

import static io.schemafence.plugin.ddl.TableGrants.executeQuery;

import com.google.protobuf.ByteString;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.fill.FillRecord;
import io.schemafence.protocol.schema.GrantGuard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    private static final int MAX_WATCH_COUNT = 100_000;

    /** By table ID, or by the name of another resource, oldest first. An entry is harmless once its guard is removed. */
    private static final Map<ByteString, Watch> WATCHES = new LinkedHashMap<>();

    private record Watch(List<String> resources, long timestampMicros, long epoch) {}

    private GrantGuards() {}

    /** Until the result is closed, a client's drop of a restored table, keyspace or function revokes its grants as usual. */
    public static AutoCloseable watchDrops(Supplier<List<FillRecord>> records) {
        SchemaChangeListener listener = new DropListener(records);
        Schema.instance.registerListener(listener);
        return () -> Schema.instance.unregisterListener(listener);
    }

    /** Makes the drops after {@code epoch} revoke grants in spite of {@code guard}, before a fill record has it. */
    static void watchGuard(GrantGuard guard, long epoch) {
        Map<ByteString, Watch> added = new HashMap<>();
        guard.getResourcesMap()
                .forEach((resource, tableId) -> added.computeIfAbsent(
                                getWatchKey(resource, tableId),
                                key -> new Watch(new ArrayList<>(), guard.getTimestampMicros(), epoch))
                        .resources()
                        .add(resource));
        synchronized (WATCHES) {
            WATCHES.putAll(added);
            while (WATCHES.size() > MAX_WATCH_COUNT) {
                WATCHES.remove(WATCHES.keySet().iterator().next());
            }
        }
    }

    private static ByteString getWatchKey(String resource, ByteString tableId) {
        return tableId.isEmpty() ? ByteString.copyFromUtf8(resource) : tableId;
    }

    private static Optional<Watch> takeWatch(ByteString key) {
        synchronized (WATCHES) {
            Watch watch = WATCHES.get(key);
            return watch != null && ClusterMetadata.current().epoch.getEpoch() > watch.epoch()
                    ? Optional.ofNullable(WATCHES.remove(key))
                    : Optional.empty();
        }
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
        guard.getResourcesMap().keySet().forEach(resource -> deleteRow(resource, guard.getTimestampMicros()));
    }

    static List<String> listGuardedResources() {
        return executeQuery("SELECT resource FROM " + INDEX_TABLE + " WHERE role = '' ALLOW FILTERING").stream()
                .map(row -> row.getString("resource"))
                .toList();
    }

    /** A later restore's guard has a higher timestamp, and stays. */
    private static void deleteRow(String resource, long timestampMicros) {
        executeQuery(
                "DELETE FROM " + INDEX_TABLE + " USING TIMESTAMP ? WHERE resource = ? AND role = ''",
                timestampMicros,
                resource);
    }

    private record DropListener(Supplier<List<FillRecord>> records) implements SchemaChangeListener {
        /** Cassandra calls this for views too. */
        @Override
        public void onCreateTable(TableMetadata table) {
            try {
                GrantReservations.revokeInheritedGrants(
                        DataResource.table(table.keyspace, table.name).getName());
            } catch (RuntimeException e) {
                PluginThreads.logFailure("Cannot revoke the grants that table " + table + " has inherited", e);
            }
        }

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
            takeWatch(getWatchKey(resource.getName(), tableId))
                    .ifPresent(watch -> watch.resources().stream()
                            .filter(name -> name.equals(resource.getName()) || !namesCurrentTable(name))
                            .forEach(name -> revokeGuarded(
                                    tableId.isEmpty() ? resource : DataResource.fromName(name),
                                    watch.timestampMicros())));
            for (FillRecord record : records.get()) {
                GrantGuard guard = record.getGrants().getGuard();
                if (tableId.equals(guard.getResourcesMap().get(resource.getName()))
                        && ClusterMetadata.current().epoch.getEpoch() > record.getEpoch()) {
                    revokeGuarded(resource, guard.getTimestampMicros());
                }
            }
        }

        /** A watch outlasts its restore, so another table can have taken the name of one of its views. */
        private static boolean namesCurrentTable(String resourceName) {
            DataResource resource = DataResource.fromName(resourceName);
            return Schema.instance.getTableMetadata(resource.getKeyspace(), resource.getTable()) != null;
        }

        private static void revokeGuarded(IResource resource, long guardTimestampMicros) {
            try {
                deleteRow(resource.getName(), guardTimestampMicros);
                DatabaseDescriptor.getAuthorizer().revokeAllOn(resource);
            } catch (RuntimeException e) {
                PluginThreads.logFailure("Cannot revoke the grants on " + resource, e);
            }
        }
    }
}
