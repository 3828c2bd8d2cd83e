package io.schemafence.repository.verify;

import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectNotFoundException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The objects that one scan examines, and those that it has found damaged. Thread-safe. */
final class SuspectObjects {
    /** A lifecycle rule can delete millions of objects. Agents notice a missing object without being told. */
    static final int MAX_RECORDED_MISSING_COUNT = 10_000;

    private final ReferencedObjects suspects;
    private final ReferencedObjects missing = new ReferencedObjects();
    private final Set<String> corruptKeys = ConcurrentHashMap.newKeySet();

    SuspectObjects(ReferencedObjects suspects) {
        this.suspects = suspects;
    }

    boolean isSuspect(String key) {
        return suspects.contains(key);
    }

    /** Returns the nodes that have written a suspect object. */
    Set<HostId> getHostIds() {
        int start = ObjectKeys.NODES_PREFIX.length();
        return suspects.streamKeys()
                .filter(key -> key.startsWith(ObjectKeys.NODES_PREFIX))
                .map(key -> key.substring(start, key.indexOf('/', start)))
                .distinct()
                .map(HostId::parse)
                .collect(Collectors.toSet());
    }

    synchronized boolean isKnownMissing(String key) {
        return missing.contains(key);
    }

    /** Returns the result of {@code read}, or passes the damaged object's key to {@code onDamage}. A store outage is thrown. */
    <T> Optional<T> readOrReport(Supplier<T> read, Consumer<String> onDamage) {
        try {
            return Optional.of(read.get());
        } catch (ObjectNotFoundException e) {
            synchronized (this) {
                missing.add(e.getKey());
            }
            onDamage.accept(e.getKey());
        } catch (CorruptObjectException e) {
            corruptKeys.add(e.getKey());
            onDamage.accept(e.getKey());
        }
        return Optional.empty();
    }

    /** Like {@link #readOrReport}, without a result. */
    void runCheck(Runnable check, Consumer<String> onDamage) {
        var unused = readOrReport(
                () -> {
                    check.run();
                    return true;
                },
                onDamage);
    }

    /** Returns every corrupt object that was found, and a bounded number of the missing ones. */
    synchronized List<String> listDamagedKeys() {
        return Stream.concat(corruptKeys.stream(), missing.streamKeys().limit(MAX_RECORDED_MISSING_COUNT))
                .toList();
    }
}
