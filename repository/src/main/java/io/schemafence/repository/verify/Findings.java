package io.schemafence.repository.verify;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.StoreException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the counts and the damage of one verification. Thread-safe. */
final class Findings {
    final LongAdder fileCount = new LongAdder();
    final LongAdder objectCount = new LongAdder();
    final LongAdder readBytes = new LongAdder();

    private final Map<String, DamagedObject> objects = new TreeMap<>();
    private final Map<String, Set<TableId>> tablesByKey = new HashMap<>();

    /** Returns the result of {@code read}, or records the damage that it found. A store outage is thrown instead. */
    <T> Optional<T> readOrRecord(@Nullable HostId hostId, Supplier<T> read) {
        try {
            return Optional.of(read.get());
        } catch (ObjectNotFoundException e) {
            addObject(e.getKey(), hostId, e);
        } catch (CorruptObjectException e) {
            addObject(e.getKey(), hostId, e);
        }
        return Optional.empty();
    }

    /** Returns whether {@code check} found no damage, with the contract of {@link #readOrRecord}. */
    @CanIgnoreReturnValue
    boolean runCheck(@Nullable HostId hostId, Runnable check) {
        return readOrRecord(hostId, () -> {
                    check.run();
                    return true;
                })
                .isPresent();
    }

    synchronized void addObject(String key, @Nullable HostId hostId, StoreException cause) {
        objects.putIfAbsent(key, new DamagedObject(key, String.valueOf(cause.getMessage()), hostId, List.of()));
    }

    synchronized void addTable(String key, TableId tableId) {
        tablesByKey.computeIfAbsent(key, unused -> new TreeSet<>()).add(tableId);
    }

    synchronized List<DamagedObject> listDamagedObjects() {
        return objects.values().stream()
                .map(object -> new DamagedObject(
                        object.key(),
                        object.detail(),
                        object.hostId(),
                        List.copyOf(tablesByKey.getOrDefault(object.key(), Set.of()))))
                .toList();
    }
}
