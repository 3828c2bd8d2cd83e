package io.schemafence.plugin.transaction;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.protocol.plugin.LogSummary;
import java.io.IOError;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.service.paxos.AbstractPaxosRepair;
import org.apache.cassandra.service.paxos.Ballot;
import org.apache.cassandra.service.paxos.Commit;
import org.apache.cassandra.service.paxos.PaxosRepair;
import org.apache.cassandra.service.paxos.PaxosState;
import org.apache.cassandra.utils.FBUtilities;
import org.jspecify.annotations.Nullable;

/**
 * Finishes one table's Paxos proposals that this node has accepted and not committed, with Cassandra's Paxos repair. It
 * commits a decided proposal on a quorum, as a read at SERIAL would. Not thread-safe.
 */
final class PaxosCompletion implements TableCompletion {
    /** Bounds the heap, for all tables together. A later backup finishes the proposals beyond it. */
    private static final int MAX_KEY_BYTES = 8 << 20;

    private static final int OVERHEAD_BYTES_PER_KEY = 200;
    private static final Duration MAX_COORDINATOR_WAIT = Duration.ofSeconds(10);

    private record Proposal(DecoratedKey key, Ballot ballot) {}

    private final TableMetadata table;
    private final AtomicLong totalKeyBytes;
    private final Supplier<LogSummary> logSummary;
    private final Set<DecoratedKey> keys = new LinkedHashSet<>();
    private final Queue<Proposal> proposals = new ArrayDeque<>();
    private final long startMillis = System.currentTimeMillis();
    private @Nullable AbstractPaxosRepair repair;
    private RepairStepTimeout stepTimeout = new RepairStepTimeout();
    private Optional<String> failure = Optional.empty();

    private PaxosCompletion(TableMetadata table, AtomicLong totalKeyBytes, Supplier<LogSummary> logSummary) {
        this.logSummary = logSummary;
        this.table = table;
        this.totalKeyBytes = totalKeyBytes;
    }

    /** Lists the uncommitted proposals of each of {@code tables}. */
    static List<TableCompletion> findProposals(
            List<TableMetadata> tables, Supplier<LogSummary> logSummary, long deadlineNanos) {
        AtomicLong totalKeyBytes = new AtomicLong();
        Map<TableId, PaxosCompletion> completions = new LinkedHashMap<>();
        tables.forEach(table -> completions.put(table.id, new PaxosCompletion(table, totalKeyBytes, logSummary)));
        PaxosProposals.visitUnflushedKeys(
                completions.keySet(),
                (tableId, key) ->
                        Objects.requireNonNull(completions.get(tableId)).addKey(key));
        completions.values().forEach(completion -> completion.loadProposals(deadlineNanos));
        return List.copyOf(completions.values());
    }

    @Override
    public TableId getTableId() {
        return table.id;
    }

    @Override
    public Optional<String> endCompletion() {
        if (!proposals.isEmpty()) {
            recordFailure(proposals.size() + " Paxos proposals were unfinished at the timeout");
        }
        return failure;
    }

    private void addKey(DecoratedKey key) {
        if (totalKeyBytes.addAndGet(key.getKeyLength() + OVERHEAD_BYTES_PER_KEY) > MAX_KEY_BYTES) {
            failure = Optional.of("the keys of the uncommitted Paxos proposals exceed " + MAX_KEY_BYTES + " bytes");
        } else {
            keys.add(key);
        }
    }

    private void loadProposals(long deadlineNanos) {
        try {
            boolean complete = PaxosProposals.visitFlushedKeys(table.id, key -> {
                findUncommittedBallot(key).ifPresent(ballot -> addKey(key));
                return System.nanoTime() - deadlineNanos < 0;
            });
            if (!complete) {
                recordFailure("the uncommitted Paxos proposals were not listed before the timeout");
                return;
            }
            for (DecoratedKey key : keys) {
                // Cassandra finishes a range's proposals before it moves the range.
                if (StorageService.instance.isEndpointValidForWrite(table.keyspace, key.getToken())) {
                    findUncommittedBallot(key).ifPresent(ballot -> proposals.add(new Proposal(key, ballot)));
                }
            }
        } catch (ReflectiveOperationException | RuntimeException | IOError e) {
            recordFailure("the Paxos state cannot be read: " + Throwables.getRootCause(e));
        }
    }

    @Override
    public boolean pollCompletion() {
        try {
            while (!proposals.isEmpty() && pollProposal(proposals.element())) {
                proposals.remove();
                repair = null;
                stepTimeout = new RepairStepTimeout();
            }
        } catch (RuntimeException | IOError e) {
            recordFailure("a Paxos proposal cannot be finished: " + e);
        }
        return proposals.isEmpty();
    }

    private boolean pollProposal(Proposal proposal) {
        // Read before the record, so that a truncation which ends in between is seen in one of them.
        boolean mayBeTruncating = mayBeTruncating();
        if (isTruncated(proposal.ballot())) {
            if (repair != null) {
                repair.cancelUnexceptionally();
            }
            return true;
        }
        // A repair that waits for a replica would otherwise commit after the truncation's flush.
        if (repair != null
                && !repair.isComplete()
                && (mayBeTruncating || stepTimeout.pollExpiry(repair.state(), System.nanoTime()))) {
            repair.cancelUnexceptionally();
            repair = null;
        }
        if (repair != null) {
            if (!(repair.state() instanceof AbstractPaxosRepair.Result result)) {
                return false;
            }
            if (!result.wasSuccessful()) {
                recordFailure("no quorum of replicas finished a Paxos proposal");
            }
            return result.wasSuccessful();
        }
        // A proposal under a later ballot can be the same update, so only a commit ends the wait.
        PaxosState.Snapshot state = loadState(proposal.key());
        if (!Commit.isAfter(proposal.ballot(), state.committed.ballot)) {
            return true;
        }
        if (!mayBeTruncating && hasCoordinatorTimedOut(proposal.ballot())) {
            LogSummary summary = logSummary.get();
            if (summary.getEpoch() < table.epoch.getEpoch()) {
                return false;
            }
            Optional<String> hazard =
                    Optional.ofNullable(state.accepted).flatMap(accepted -> findCommitHazard(accepted.update, summary));
            if (hazard.isPresent()) {
                recordFailure(hazard.get());
                return false;
            }
            ConsistencyLevel consistency = proposal.ballot().flag() == Ballot.Flag.LOCAL
                    ? ConsistencyLevel.LOCAL_SERIAL
                    : ConsistencyLevel.SERIAL;
            repair = PaxosRepair.create(consistency, proposal.key(), proposal.ballot(), table)
                    .start();
        }
        return false;
    }

    private void recordFailure(String reason) {
        failure = Optional.of(reason);
        proposals.clear();
        if (repair != null) {
            repair.cancelUnexceptionally();
        }
    }

    /** Returns the reason why committing {@code update} could damage the live table. */
    private Optional<String> findCommitHazard(PartitionUpdate update, LogSummary summary) {
        if (update.isEmpty()) {
            return Optional.empty();
        }
        // The summary also takes a CREATE TABLE IF NOT EXISTS without effect for the creation.
        long creationEpoch =
                Math.min(summary.getCreationEpochsOrDefault(table.id.toString(), 0), table.epoch.getEpoch());
        if (update.serializedAtEpoch != null && update.serializedAtEpoch.getEpoch() < creationEpoch) {
            return Optional.of("a Paxos proposal is of an earlier table with the same ID");
        }
        // The update is deserialized by column name, so a dropped column can resolve to a renamed key column.
        if (Iterables.any(update.columns(), ColumnMetadata::isPrimaryKeyColumn)) {
            return Optional.of("a Paxos proposal writes a dropped column whose name a primary key column has taken");
        }
        // An update that only deletes rows has no timestamp here, and can undo no deletion.
        if (update.maxTimestamp() == Long.MIN_VALUE) {
            return Optional.empty();
        }
        long ageMillis = System.currentTimeMillis() - TimeUnit.MICROSECONDS.toMillis(update.maxTimestamp());
        if (ageMillis >= TimeUnit.SECONDS.toMillis(table.params.gcGraceSeconds)) {
            return Optional.of("a Paxos proposal is older than gc_grace_seconds (" + table.params.gcGraceSeconds
                    + "), so its commit could undo a deletion");
        }
        return Optional.empty();
    }

    /** A truncation flushes the table, and pauses its compaction until it has saved its record. */
    private boolean mayBeTruncating() {
        ColumnFamilyStore store = TableStores.findStore(table.keyspace, table.id);
        return store != null
                && (store.metric.pendingFlushes.getCount() > 0
                        || !store.getCompactionStrategyManager().isActive());
    }

    /** Cassandra's own check compares microseconds with milliseconds, so a repair would bring truncated rows back. */
    private boolean isTruncated(Ballot ballot) {
        return TimeUnit.MICROSECONDS.toMillis(ballot.unixMicros()) < SystemKeyspace.getTruncatedAt(table.id);
    }

    /** An earlier repair would contend with the client's request, and could make it time out. */
    private boolean hasCoordinatorTimedOut(Ballot ballot) {
        long timeoutMillis = Math.max(
                DatabaseDescriptor.getCasContentionTimeout(TimeUnit.MILLISECONDS),
                DatabaseDescriptor.getWriteRpcTimeout(TimeUnit.MILLISECONDS));
        long proposedMillis = Math.min(startMillis, TimeUnit.MICROSECONDS.toMillis(ballot.unixMicros()));
        return System.currentTimeMillis() - proposedMillis >= Math.min(timeoutMillis, MAX_COORDINATOR_WAIT.toMillis());
    }

    private Optional<Ballot> findUncommittedBallot(DecoratedKey key) {
        return Optional.ofNullable(loadState(key).accepted)
                .filter(accepted -> !accepted.update.isEmpty())
                .map(accepted -> accepted.ballot);
    }

    private PaxosState.Snapshot loadState(DecoratedKey key) {
        return SystemKeyspace.loadPaxosState(key, table, FBUtilities.nowInSeconds());
    }
}
