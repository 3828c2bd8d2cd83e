package io.schemafence.plugin.fill;

import com.google.common.collect.Streams;
import io.schemafence.protocol.format.WriteBlock;
import java.util.Collections;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.cassandra.db.IMutation;
import org.apache.cassandra.exceptions.RequestFailureReason;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Makes this replica reject other nodes' writes to the tables that have a {@link WriteBlock}. Thread-safe.
 *
 * <p>A coordinator evaluates triggers once, in its own schema. One that lags behind the block can catch up and send the
 * write again, and would get a quorum for it after the safety backup.
 */
final class ReplicaWriteBlock implements AutoCloseable {
    private final Predicate<Message<?>> filter = this::acceptMessage;
    private volatile Set<TableId> tableIds = Set.of();
    private volatile long checkedEpoch;

    /** Starts to reject the writes to the tables that are blocked now, each until its block is removed. */
    synchronized void rejectBlockedWrites() {
        ClusterMetadata metadata = ClusterMetadata.current();
        checkedEpoch = metadata.epoch.getEpoch();
        setTableIds(metadata.schema.getKeyspaces().stream()
                .flatMap(keyspace -> keyspace.tables.stream())
                .filter(ReplicaWriteBlock::isBlocked)
                .map(table -> table.id)
                .collect(Collectors.toSet()));
    }

    @Override
    public synchronized void close() {
        setTableIds(Set.of());
    }

    private boolean acceptMessage(Message<?> message) {
        if (ClusterMetadata.current().epoch.getEpoch() != checkedEpoch) {
            removeUnblockedTables();
        }
        if ((message.verb() == Verb.MUTATION_REQ || message.verb() == Verb.COUNTER_MUTATION_REQ)
                && message.payload instanceof IMutation mutation
                && !Collections.disjoint(tableIds, mutation.getTableIds())) {
            MessagingService.instance().respondWithFailure(RequestFailureReason.UNKNOWN, message);
            return false;
        }
        return true;
    }

    private synchronized void removeUnblockedTables() {
        ClusterMetadata metadata = ClusterMetadata.current();
        setTableIds(tableIds.stream()
                .filter(id -> isBlocked(metadata.schema.getTableMetadata(id)))
                .collect(Collectors.toSet()));
        checkedEpoch = metadata.epoch.getEpoch();
    }

    /** The filter is installed only while it has a table, so it costs other writes nothing between restores. */
    private void setTableIds(Set<TableId> ids) {
        if (tableIds.isEmpty() && !ids.isEmpty()) {
            MessagingService.instance().inboundSink.add(filter);
        } else if (!tableIds.isEmpty() && ids.isEmpty()) {
            MessagingService.instance().inboundSink.remove(filter);
        }
        tableIds = ids;
    }

    private static boolean isBlocked(@Nullable TableMetadata table) {
        return table != null
                && Streams.stream(table.triggers)
                        .anyMatch(trigger -> trigger.classOption.equals(WriteBlock.TRIGGER_CLASS));
    }
}
