package io.schemafence.plugin.ddl;

import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.schema.Grants;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.cassandra.auth.DataResource;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.ViewMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Keeps a client's table or view from inheriting the grants of one that a restore has yet to create. Thread-safe. */
final class GrantReservations {
    private static final Map<String, Reservation> RESERVATIONS_BY_RESOURCE = new ConcurrentHashMap<>();

    private record Reservation(String baseTableName, long timestampMicros, long epoch) {}

    private GrantReservations() {}

    static void reserveResources(Grants request) {
        request.getReservedResourcesMap()
                .forEach((resource, baseTableName) -> RESERVATIONS_BY_RESOURCE.put(
                        resource,
                        new Reservation(
                                baseTableName,
                                request.getWatchedGuard().getTimestampMicros(),
                                request.getWatchEpoch())));
    }

    /** Runs after both the creation of {@code resource} and the write of its grants, which can come in either order. */
    static void revokeInheritedGrants(String resource) {
        Reservation reservation = RESERVATIONS_BY_RESOURCE.get(resource);
        if (reservation == null || ClusterMetadata.current().epoch.getEpoch() <= reservation.epoch()) {
            return;
        }
        DataResource name = DataResource.fromName(resource);
        TableMetadata table = Schema.instance.getTableMetadata(name.getKeyspace(), name.getTable());
        if (table == null) {
            return;
        }
        if (isRestored(table, reservation)) {
            RESERVATIONS_BY_RESOURCE.remove(resource, reservation);
        } else {
            TableGrants.deleteGrants(resource, reservation.timestampMicros());
        }
    }

    private static boolean isRestored(TableMetadata table, Reservation reservation) {
        if (!table.isView()) {
            return TableId.fromBytes(SchemaConverter.convertId(table.id)).isDerived();
        }
        ViewMetadata view = Schema.instance.getView(table.keyspace, table.name);
        return view == null || view.baseTableName.equals(reservation.baseTableName());
    }
}
