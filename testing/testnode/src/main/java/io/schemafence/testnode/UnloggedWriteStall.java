package io.schemafence.testnode;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.view.ViewManager;

/** Holds view locks across calls. Created over JMX. */
public final class UnloggedWriteStall implements UnloggedWriteStallMBean {
    private final Executor lockOwner = Executors.newSingleThreadExecutor();
    private final List<Lock> locks = new ArrayList<>();
    private volatile BooleanSupplier hasWriteEnded = () -> true;

    @Override
    public void startBlockingWrite(String keyspaceName) {
        Mutation mutation = createLockedMutation(keyspaceName);
        boolean durableWrites = Keyspace.open(keyspaceName).getMetadata().params.durableWrites;
        Thread writer = new Thread(() -> mutation.apply(durableWrites, false));
        writer.start();
        while (writer.isAlive() && writer.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
        }
        hasWriteEnded = () -> !writer.isAlive();
    }

    @Override
    public void startDeferredWrite(String keyspaceName) {
        hasWriteEnded = createLockedMutation(keyspaceName).applyFuture()::isDone;
    }

    @Override
    public boolean hasWriteEnded() {
        return hasWriteEnded.getAsBoolean();
    }

    @Override
    public void releaseLocks() {
        lockOwner.execute(() -> {
            locks.forEach(Lock::unlock);
            locks.clear();
        });
    }

    private Mutation createLockedMutation(String keyspaceName) {
        Mutation mutation = Mutation.merge(Keyspace.open(keyspaceName).getMetadata().tables.stream()
                .map(table -> PartitionUpdate.simpleBuilder(table, 1).delete().buildAsMutation())
                .collect(Collectors.toList()));
        Runnable acquireLocks = () -> mutation.getTableIds()
                .forEach(tableId -> locks.add(Objects.requireNonNull(
                        ViewManager.acquireLockFor(Objects.hash(mutation.key().getKey(), tableId)))));
        CompletableFuture.runAsync(acquireLocks, lockOwner).join();
        return mutation;
    }
}
