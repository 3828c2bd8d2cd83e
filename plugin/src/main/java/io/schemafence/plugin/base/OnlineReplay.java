package io.schemafence.plugin.base;

import java.util.Arrays;
import java.util.function.Consumer;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.commitlog.CommitLogReplayer;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.utils.concurrent.Future;

/**
 * Reports the tables to which the commit log's JMX operation {@code recover} writes. Those writes are not logged again.
 * Thread-safe. See journal/online-commit-log-replay.md.
 */
public final class OnlineReplay extends CommitLogReplayer.MutationInitiator implements AutoCloseable {
    private final CommitLogReplayer.MutationInitiator previous = CommitLogReplayer.mutationInitiator;
    private final Consumer<TableMetadata> listener;

    private OnlineReplay(Consumer<TableMetadata> listener) {
        this.listener = listener;
    }

    /** Calls {@code listener} before each replayed write, and again before the replay learns of its end. */
    static OnlineReplay observeReplays(Consumer<TableMetadata> listener) {
        OnlineReplay replay = new OnlineReplay(listener);
        CommitLogReplayer.mutationInitiator = replay;
        return replay;
    }

    public static boolean isRunning() {
        return Thread.getAllStackTraces().values().stream()
                .flatMap(Arrays::stream)
                .anyMatch(frame -> frame.getClassName().equals(CommitLogReplayer.class.getName()));
    }

    @Override
    protected Future<Integer> initiateMutation(
            Mutation mutation, long segmentId, int serializedSize, int entryLocation, CommitLogReplayer replayer) {
        reportTables(mutation);
        return super.initiateMutation(mutation, segmentId, serializedSize, entryLocation, replayer)
                .map(size -> {
                    reportTables(mutation);
                    return size;
                });
    }

    private void reportTables(Mutation mutation) {
        mutation.getPartitionUpdates().forEach(update -> listener.accept(update.metadata()));
    }

    @Override
    public void close() {
        CommitLogReplayer.mutationInitiator = previous;
    }
}
