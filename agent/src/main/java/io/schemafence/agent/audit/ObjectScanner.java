package io.schemafence.agent.audit;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import io.schemafence.repository.manifest.ObjectListing;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreTasks;
import io.schemafence.store.StoredObject;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Observes objects with listings or {@code HEAD} requests, and records the results in an inventory. Thread-safe. */
final class ObjectScanner {
    /** With more objects to observe, their directories are listed. */
    static final int MAX_HEAD_COUNT = 64;

    private static final int KEYS_PER_PAGE = 1000;

    /** S3 moves an object to an archive tier no sooner than 90 days after its last read. */
    private static final Duration READ_VALIDITY = Duration.ofDays(60);

    private final Supplier<ReferencedObjects> recentlyReadKeys =
            Suppliers.memoizeWithExpiration(ReferencedObjects::new, READ_VALIDITY);
    private final ObjectStore store;
    private final ObjectInventory inventory;
    private final Executor executor;

    /** The prefixes whose last listing had several pages, or at least that many if it was not read to its end. */
    private final Map<String, Integer> pageCountsByPrefix = new ConcurrentHashMap<>();

    ObjectScanner(ObjectStore store, ObjectInventory inventory, Executor executor) {
        this.store = store;
        this.inventory = inventory;
        this.executor = executor;
    }

    static Map<String, ReferencedObjects> groupByDirectory(ReferencedObjects keys) {
        Map<String, ReferencedObjects> directories = new TreeMap<>();
        keys.listPrefixes()
                .forEach(prefix -> directories
                        .computeIfAbsent(ObjectListing.getDirectory(prefix), unused -> new ReferencedObjects())
                        .addNumbers(prefix, keys.copyNumbers(prefix)));
        return directories;
    }

    /** Lists {@code keys} and returns true, unless that is expected to take more than {@code maxPageCount} pages. */
    boolean tryListObjects(ReferencedObjects keys, int maxPageCount) {
        if (keys.countNumberedKeys() > (long) maxPageCount * KEYS_PER_PAGE) {
            return false;
        }
        Map<String, ReferencedObjects> directories = groupByDirectory(keys);
        if (directories.size() > 1 && tryListNode(keys)) {
            return true;
        }
        if (countPages(directories) > maxPageCount) {
            return false;
        }
        StoreTasks.runConcurrently(
                executor, directories.entrySet(), directory -> listDirectory(directory.getKey(), directory.getValue()));
        return true;
    }

    void listObjects(ReferencedObjects keys) {
        var unused = tryListObjects(keys, Integer.MAX_VALUE);
    }

    /** Observes objects that are too new to be archived, which a {@code HEAD} request would not show. */
    void checkNewObjects(ReferencedObjects keys) {
        if (keys.countNumberedKeys() > MAX_HEAD_COUNT) {
            listObjects(keys);
            return;
        }
        List<String> storedKeys = keys.streamKeys()
                .flatMap(key -> MetadataCopies.isCopiedKind(key)
                        ? Stream.of(key, MetadataCopies.getCopyKey(key))
                        : Stream.of(key))
                .toList();
        ObjectInventory.Observation observation = inventory.beginObservation();
        List<Optional<StoredObject>> objects =
                StoreTasks.mapConcurrently(executor, storedKeys, 2 * MAX_HEAD_COUNT, this::findObject);
        inventory.recordListing(
                observation, keys, ObjectListing.collectObjects(objects.stream().flatMap(Optional::stream)));
    }

    int countPages(Map<String, ReferencedObjects> directories) {
        return directories.entrySet().stream()
                .mapToInt(directory -> Math.max(
                        pageCountsByPrefix.getOrDefault(directory.getKey(), 1),
                        countPages(directory.getValue().countNumberedKeys())))
                .sum();
    }

    /** Reads the pages in sequence: concurrent ones of one directory take MinIO several times longer in total. */
    void listDirectory(String directory, ReferencedObjects keys) {
        ObjectInventory.Observation observation = inventory.beginObservation();
        AtomicInteger objectCount = new AtomicInteger();
        recordObjects(observation, keys, store.list(directory).peek(object -> objectCount.incrementAndGet()));
        int pageCount = countPages(objectCount.get());
        pageCountsByPrefix.compute(directory, (unused, previous) -> pageCount > 1 ? pageCount : null);
    }

    /** Lists the node's whole prefix in place of its directories, until that has once exceeded one page. */
    private boolean tryListNode(ReferencedObjects keys) {
        String first = keys.listPrefixes().iterator().next();
        String nodePrefix = first.substring(0, first.indexOf('/', ObjectKeys.NODES_PREFIX.length()) + 1);
        if (pageCountsByPrefix.containsKey(nodePrefix)
                || keys.countNumberedKeys() >= KEYS_PER_PAGE
                || !Iterables.all(keys.listPrefixes(), prefix -> prefix.startsWith(nodePrefix))) {
            return false;
        }
        ObjectInventory.Observation observation = inventory.beginObservation();
        List<StoredObject> objects = new ArrayList<>();
        store.list(nodePrefix).limit(KEYS_PER_PAGE).forEachOrdered(objects::add);
        if (objects.size() == KEYS_PER_PAGE) {
            pageCountsByPrefix.put(nodePrefix, 2);
            return false;
        }
        recordObjects(observation, keys, objects.stream());
        return true;
    }

    private void recordObjects(
            ObjectInventory.Observation observation, ReferencedObjects keys, Stream<StoredObject> objects) {
        // An archived object that is readable now is only a temporary copy. A read takes an object out of its cheaper
        // tier, so those that only older backups need are not read.
        inventory.recordListing(
                observation,
                keys,
                ObjectListing.collectObjects(objects.filter(object -> !object.archived()
                        && keys.contains(MetadataCopies.getOriginalKey(object.key()))
                        && isReadable(object))));
    }

    /** The store remembers too few reads for a large node, and each pass would repeat them. */
    private boolean isReadable(StoredObject object) {
        if (!object.mayBeArchived()) {
            return true;
        }
        ReferencedObjects keys = recentlyReadKeys.get();
        synchronized (keys) {
            if (keys.contains(object.key())) {
                return true;
            }
        }
        boolean isReadable = object.isAvailableIn(store);
        if (isReadable) {
            synchronized (keys) {
                keys.add(object.key());
            }
        }
        return isReadable;
    }

    /** The time of the write is not known. */
    private Optional<StoredObject> findObject(String key) {
        return store.findSize(key).stream()
                .mapToObj(size -> new StoredObject(key, size, Instant.MAX))
                .findAny();
    }

    private static int countPages(long objectCount) {
        return Math.toIntExact((objectCount + KEYS_PER_PAGE - 1) / KEYS_PER_PAGE);
    }
}
