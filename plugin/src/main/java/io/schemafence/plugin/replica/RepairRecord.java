package io.schemafence.plugin.replica;

import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.protocol.format.TokenRanges;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.UntypedResultSet;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.db.marshal.UTF8Type;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.repair.messages.RepairOption;
import org.apache.cassandra.schema.ReplicationParams;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.TimeUUID;

/** A finished repair of data, as Cassandra records it in system_distributed. */
record RepairRecord(
        TimeUUID id,
        String keyspace,
        Set<String> tables,
        ImmutableRangeSet<Long> successfulRanges,
        boolean incremental,
        long endMillis) {
    static final String SELECT = "SELECT parent_id, keyspace_name, columnfamily_names, successful_ranges, options,"
            + " finished_at FROM system_distributed.parent_repair_history";

    private static final Pattern RANGE = Pattern.compile("\\((-?\\d+),(-?\\d+)]");

    /** Returns empty for a repair that is running, has failed, compares no data, or streams in one direction only. */
    static Optional<RepairRecord> parseRow(UntypedResultSet.Row row) {
        if (!row.has("successful_ranges") || !row.has("options")) {
            return Optional.empty();
        }
        Map<String, String> options = row.getMap("options", UTF8Type.instance, UTF8Type.instance);
        if ("true".equals(options.get(RepairOption.PULL_REPAIR_KEY))
                || "false".equals(options.get(RepairOption.REPAIR_DATA_KEY))) {
            return Optional.empty();
        }
        return Optional.of(new RepairRecord(
                row.getTimeUUID("parent_id"),
                row.getString("keyspace_name"),
                row.getSet("columnfamily_names", UTF8Type.instance),
                TokenRanges.toRangeSet(row.getSet("successful_ranges", UTF8Type.instance).stream()
                        .map(RANGE::matcher)
                        .filter(Matcher::matches)
                        .map(range ->
                                TokenRanges.createRange(Long.parseLong(range.group(1)), Long.parseLong(range.group(2))))
                        .toList()),
                "true".equals(options.get(RepairOption.INCREMENTAL_KEY)),
                row.getLong("finished_at")));
    }

    /**
     * Returns whether the repair has sessions, and each had all replicas that its range has today. A write at QUORUM
     * can survive in another datacenter alone. That rejects a repair of selected hosts or datacenters,
     * and one under an earlier placement whatever any clock said.
     */
    boolean hasCurrentReplicas(ClusterMetadata metadata) {
        ReplicationParams replication = metadata.schema.getKeyspaceMetadata(keyspace).params.replication;
        boolean hasSession = false;
        for (UntypedResultSet.Row session : QueryProcessor.execute(
                "SELECT coordinator, coordinator_port, participants_v2, range_end FROM system_distributed.repair_history"
                        + " WHERE keyspace_name = ? AND columnfamily_name = ? AND id >= ? AND id <= ? AND parent_id = ?"
                        + " ALLOW FILTERING",
                ConsistencyLevel.ONE,
                keyspace,
                tables.iterator().next(),
                id,
                TimeUUID.maxAtUnixMillis(endMillis),
                id)) {
            Set<InetAddressAndPort> participants = session.getSet("participants_v2", UTF8Type.instance).stream()
                    .filter(address -> !address.isEmpty())
                    .map(InetAddressAndPort::getByNameUnchecked)
                    .collect(Collectors.toCollection(HashSet::new));
            participants.add(InetAddressAndPort.getByAddressOverrideDefaults(
                    session.getInetAddress("coordinator"), session.getInt("coordinator_port")));
            Token token = metadata.partitioner.getTokenFactory().fromString(session.getString("range_end"));
            Set<InetAddressAndPort> replicas =
                    metadata.placement(replication).reads.forRange(token).endpoints();
            if (!participants.equals(replicas)) {
                return false;
            }
            hasSession = true;
        }
        return hasSession;
    }
}
