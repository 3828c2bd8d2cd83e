package io.schemafence.plugin.transaction;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.protocol.plugin.LogSummary;
import java.io.IOError;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.UntypedResultSet;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.ReadExecutionController;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.partitions.ImmutableBTreePartition;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterators;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.service.paxos.Ballot;
import org.apache.cassandra.service.paxos.Commit;
import org.apache.cassandra.service.paxos.PaxosState;
import org.apache.cassandra.utils.FBUtilities;
import org.jspecify.annotations.Nullable;

/**
 * Finishes one table's Paxos proposals that this node has accepted and not committed. It learns what was decided, and commits
 * that on this node alone, because only a replica can tell whether a commit is safe for its table. Not thread-safe.
 */
final class PaxosCompletion implements TableCompletion {
    /** Bounds the heap, for all tables together. A later backup finishes the proposals beyond it. */
    private static final int MAX_KEY_BYTES = 8 << 20;

    private static final int OVERHEAD_BYTES_PER_KEY = 200;
    private static final Duration MAX_COORDINATOR_WAIT = Duration.ofSeconds(10);

    private record Proposal(DecoratedKey key, Ballot ballot) {}

    private static final class UnsafeCommitException extends RuntimeException {
        private static final long serialVersionUID = 1;

        UnsafeCommitException(String message) {
            super(message);
        }
    }

    private final TableMetadata table;
    private final AtomicLong totalKeyBytes;
    private final Supplier<LogSummary> logSummary;
    private final TruncationLock truncations;
    private final Set<DecoratedKey> keys = new LinkedHashSet<>();
    private final Queue<Proposal> proposals = new ArrayDeque<>();
    private final long startMillis = System.currentTimeMillis();
    private @Nullable PaxosDecision decision;
    private Optional<String> failure = Optional.empty();

    private PaxosCompletion(
            TableMetadata table,
            AtomicLong totalKeyBytes,
            Supplier<LogSummary> logSummary,
            TruncationLock truncations) {
        this.logSummary = logSummary;
        this.truncations = truncations;
        this.table = table;
        this.totalKeyBytes = totalKeyBytes;
    }

    static TruncationLock createTruncationLock() {
        return new TruncationLock(() -> System.currentTimeMillis());
    }

    /** Lists the uncommitted proposals of each of {@code tables}. */
    static List<TableCompletion> findProposals(
            List<TableMetadata> tables,
            Supplier<LogSummary> logSummary,
            TruncationLock truncations,
            long deadlineNanos) {
        AtomicLong totalKeyBytes = new AtomicLong();
        Map<TableId, PaxosCompletion> completions = new LinkedHashMap<>();
        tables.forEach(
                table -> completions.put(table.id, new PaxosCompletion(table, totalKeyBytes, logSummary, truncations)));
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
                decision = null;
            }
        } catch (UnsafeCommitException e) {
            recordFailure(Objects.requireNonNull(e.getMessage()));
        } catch (RuntimeException | IOError e) {
            recordFailure("a Paxos proposal cannot be finished: " + e);
        }
        return proposals.isEmpty();
    }

    private boolean pollProposal(Proposal proposal) {
        ColumnFamilyStore store = TableStores.findStore(table.keyspace, table.id);
        if (store == null) {
            return true;
        }
        // A proposal under a later ballot can be the same update, so only a commit ends the wait.
        PaxosState.Snapshot state = loadState(proposal.key());
        if (!Commit.isAfter(proposal.ballot(), state.committed.ballot)) {
            return true;
        }
        if (decision == null) {
            if (state.accepted != null && isTruncated(state.accepted.update)) {
                return true;
            }
            if (!hasCoordinatorTimedOut(proposal.ballot()) || logSummary.get().getEpoch() < table.epoch.getEpoch()) {
                return false;
            }
            // Deciding the proposal would pass it to the other replicas, and a later read at SERIAL would then commit
            // it.
            if (state.accepted != null
                    && !state.accepted.update.isEmpty()
                    && !checkUpdate(store, state.accepted.update)) {
                return true;
            }
            decision = new PaxosDecision(table, proposal.key(), proposal.ballot(), state.promised);
        }
        return decision.pollDecision()
                .map(commit -> commit.update.isEmpty()
                        || truncations.tryWrite(store, getWriteMillis(commit.update), () -> {
                            if (checkUpdate(store, commit.update)) {
                                PaxosState.commitDirect(commit);
                            }
                        }))
                .orElse(false);
    }

    private void recordFailure(String reason) {
        failure = Optional.of(reason);
        proposals.clear();
    }

    /**
     * Returns whether to commit {@code update}, or false if it is too old for that and the table has it already.
     *
     * @throws UnsafeCommitException if the table lacks {@code update}, and its commit could damage the table
     */
    private boolean checkUpdate(ColumnFamilyStore store, PartitionUpdate update) {
        // The summary also takes a CREATE TABLE IF NOT EXISTS without effect for the creation.
        long creationEpoch =
                Math.min(logSummary.get().getCreationEpochsOrDefault(table.id.toString(), 0), table.epoch.getEpoch());
        if (update.serializedAtEpoch != null && update.serializedAtEpoch.getEpoch() < creationEpoch) {
            throw new UnsafeCommitException("a Paxos proposal is of an earlier table with the same ID");
        }
        // The update is deserialized by column name, so a dropped column can resolve to a renamed key column.
        if (Iterables.any(update.columns(), ColumnMetadata::isPrimaryKeyColumn)) {
            throw new UnsafeCommitException(
                    "a Paxos proposal writes a dropped column whose name a primary key column has taken");
        }
        // An update that only deletes rows has no timestamp here, and can undo no deletion.
        if (update.maxTimestamp() == Long.MIN_VALUE
                || System.currentTimeMillis() - getWriteMillis(update)
                        < TimeUnit.SECONDS.toMillis(table.params.gcGraceSeconds)) {
            return true;
        }
        if (containsUpdate(store, update)) {
            return false;
        }
        throw new UnsafeCommitException("a Paxos proposal is older than gc_grace_seconds ("
                + table.params.gcGraceSeconds + "), so its commit could undo a deletion");
    }

    /** Returns whether merging {@code update} would leave this replica's rows and tombstones as they are. */
    private static boolean containsUpdate(ColumnFamilyStore store, PartitionUpdate update) {
        NavigableSet<Clustering<?>> names = new TreeSet<>(store.getComparator());
        update.forEach(row -> names.add(row.clustering()));
        SinglePartitionReadCommand command = SinglePartitionReadCommand.create(
                store.metadata(), FBUtilities.nowInSeconds(), update.partitionKey(), names);
        try (ReadExecutionController controller = command.executionController();
                UnfilteredRowIterator rows = command.queryMemtableAndDisk(store, controller)) {
            ImmutableBTreePartition stored = ImmutableBTreePartition.create(rows);
            UnfilteredRowIterator before = stored.unfilteredIterator();
            UnfilteredRowIterator after =
                    UnfilteredRowIterators.merge(List.of(stored.unfilteredIterator(), update.unfilteredIterator()));
            return before.partitionLevelDeletion().equals(after.partitionLevelDeletion())
                    && before.staticRow().equals(after.staticRow())
                    && Iterators.elementsEqual(before, after);
        }
    }

    /** Cassandra's own check compares microseconds with milliseconds, so a commit would bring truncated rows back. */
    private boolean isTruncated(PartitionUpdate update) {
        return !update.isEmpty() && getWriteMillis(update) < SystemKeyspace.getTruncatedAt(table.id);
    }

    /** An update keeps its timestamp when {@link PaxosDecision} proposes it again under a later ballot. */
    private static long getWriteMillis(PartitionUpdate update) {
        return TimeUnit.MICROSECONDS.toMillis(update.stats().minTimestamp);
    }

    /** An earlier prepare would contend with the client's request, and could make it time out. */
    private boolean hasCoordinatorTimedOut(Ballot ballot) {
        long timeoutMillis = Math.max(
                DatabaseDescriptor.getCasContentionTimeout(TimeUnit.MILLISECONDS),
                DatabaseDescriptor.getWriteRpcTimeout(TimeUnit.MILLISECONDS));
        long proposedMillis = Math.min(startMillis, TimeUnit.MICROSECONDS.toMillis(ballot.unixMicros()));
        return System.currentTimeMillis() - proposedMillis >= Math.min(timeoutMillis, MAX_COORDINATOR_WAIT.toMillis());
    }

    private Optional<Ballot> findUncommittedBallot(DecoratedKey key) {
        // The whole state includes the last commit, which may be of a dropped table with the same ID and other columns.
        UntypedResultSet rows = QueryProcessor.executeInternal(
                "SELECT proposal_ballot FROM system.paxos WHERE row_key = ? AND cf_id = ?",
                key.getKey(),
                table.id.asUUID());
        if (rows.isEmpty() || !rows.one().has("proposal_ballot")) {
            return Optional.empty();
        }
        return Optional.ofNullable(loadState(key).accepted)
                .filter(accepted -> !accepted.update.isEmpty())
                .map(accepted -> accepted.ballot);
    }

    private PaxosState.Snapshot loadState(DecoratedKey key) {
        return SystemKeyspace.loadPaxosState(key, table, FBUtilities.nowInSeconds());
    }
}
