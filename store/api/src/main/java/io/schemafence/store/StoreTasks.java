package io.schemafence.store;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Futures;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.protocol.id.HostId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs independent store requests concurrently. */
public final class StoreTasks {
    private static final int MAX_CONCURRENT_TASKS = 16;

    private StoreTasks() {}

    /** Applies {@code function} to up to 16 inputs at once, and returns the results in order. A failure cancels the rest. */
    @CanIgnoreReturnValue
    public static <T, R> List<R> mapConcurrently(Executor executor, List<T> inputs, Function<T, R> function) {
        return mapConcurrently(executor, inputs, MAX_CONCURRENT_TASKS, function);
    }

    /** Like {@link #mapConcurrently(Executor, List, Function)}, with up to {@code maxTaskCount} inputs at once. */
    public static <T, R> List<R> mapConcurrently(
            Executor executor, List<T> inputs, int maxTaskCount, Function<T, R> function) {
        List<Future<R>> tasks = new ArrayList<>();
        try {
            for (T input : inputs) {
                if (tasks.size() >= maxTaskCount) {
                    tasks.get(tasks.size() - maxTaskCount).get();
                }
                tasks.add(Futures.submit(() -> function.apply(input), executor));
            }
            List<R> results = new ArrayList<>();
            for (Future<R> task : tasks) {
                results.add(task.get());
            }
            return results;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StoreException(StoreErrorKind.TRANSIENT, "Interrupted while waiting for the store");
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw new IllegalStateException(e);
        } finally {
            tasks.forEach(task -> task.cancel(true));
        }
    }

    /** Like {@link #mapConcurrently}, without results. */
    public static <T> void runConcurrently(Executor executor, Collection<T> inputs, Consumer<T> task) {
        mapConcurrently(executor, List.copyOf(inputs), input -> {
            task.accept(input);
            return input;
        });
    }

    /** Returns the nodes that have a prefix in {@code store}. */
    public static List<HostId> listHostIds(ObjectStore store) {
        return store.listDirectories(ObjectKeys.NODES_PREFIX).stream()
                .filter(name -> name.matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"))
                .map(HostId::parse)
                .toList();
    }
}
