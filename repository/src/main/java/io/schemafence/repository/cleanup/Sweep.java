package io.schemafence.repository.cleanup;

import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Deletes the unreferenced objects under {@code backups/} or one node's prefix, which hold one directory per writer. */
final class Sweep {
    /** Bounds the listings that serve only to report sizes. */
    private static final int MAX_MEASURED_DIRECTORY_COUNT = 8;

    private final ObjectStore store;
    private final Consumer<List<String>> deleter;
    private final CleanupOptions options;
    private final String prefix;
    private final Set<String> protectedDirectories;
    private final Set<String> endedDirectories;
    private final ReferencedObjects protectedKeys = new ReferencedObjects();
    private final ReferencedObjects releasedKeys = new ReferencedObjects();
    private final Set<String> releasedManifestKeys = new HashSet<>();
    private final Set<String> garbageKeys = new TreeSet<>();
    private long garbageBytes;
    private long unmeasuredCount;
    private long unknownCount;

    Sweep(
            ObjectStore store,
            CleanupPlan plan,
            String prefix,
            Set<WriterId> protectedWriters,
            Consumer<List<String>> deleter) {
        this.deleter = deleter;
        this.store = store;
        this.options = plan.options();
        this.prefix = prefix;
        this.protectedDirectories = getDirectories(prefix, protectedWriters);
        this.endedDirectories = getDirectories(prefix, plan.endedWriters());
        endedDirectories.removeAll(protectedDirectories);
    }

    /** Marks a manifest's key, and returns the set to which the caller adds the manifest's references. */
    ReferencedObjects markManifest(String key, boolean isProtected) {
        if (!isProtected) {
            releasedManifestKeys.add(key);
        }
        ReferencedObjects keys = isProtected ? protectedKeys : releasedKeys;
        keys.add(key);
        return keys;
    }

    /** Lists the objects that are not marked as protected. */
    void findGarbage() {
        Stream<String> listedPrefixes = options.full() ? Stream.of(prefix) : endedDirectories.stream();
        listedPrefixes.flatMap(store::list).forEach(this::examineObject);
        examineReleasedKeys();
    }

    /**
     * Deletes the released manifests ahead of the objects that they name, so that a catalog that still lists their backups
     * finds them incomplete.
     *
     * @param keepsOneCopy whether to leave each manifest readable for a cleanup that resumes this one
     */
    void deleteManifestsEarly(boolean keepsOneCopy) {
        if (!options.dryRun()) {
            deleter.accept(garbageKeys.stream()
                    .filter(key -> isPointRoot(key) || (isReleasedManifest(key) && (!keepsOneCopy || hasOriginal(key))))
                    .toList());
        }
    }

    /** Deletes what {@link #findGarbage} has found. */
    CleanupReport deleteGarbage() {
        if (!options.dryRun()) {
            // Manifests go last, so that the next cleanup can still find what an interrupted one left.
            deleter.accept(
                    garbageKeys.stream().filter(key -> !isReleasedManifest(key)).toList());
            deleter.accept(garbageKeys.stream().filter(this::isReleasedManifest).toList());
            Stream.concat(endedDirectories.stream(), garbageKeys.stream().map(this::getDirectory))
                    .distinct()
                    .forEach(store::abortIncompleteUploads);
        }
        return new CleanupReport(
                options.dryRun(), options.full(), garbageKeys.size(), garbageBytes, unmeasuredCount, unknownCount);
    }

    private boolean isPointRoot(String key) {
        return key.startsWith(prefix + SessionId.PREFIX) && ObjectKeys.hasKind(key, "root");
    }

    private boolean hasOriginal(String key) {
        String originalKey = MetadataCopies.getOriginalKey(key);
        return !originalKey.equals(key) && garbageKeys.contains(originalKey);
    }

    private boolean isReleasedManifest(String key) {
        return releasedManifestKeys.contains(MetadataCopies.getOriginalKey(key));
    }

    private void examineObject(StoredObject object) {
        String originalKey = MetadataCopies.getOriginalKey(object.key());
        String directory = getDirectory(object.key());
        if (protectedKeys.contains(originalKey) || protectedDirectories.contains(directory)) {
            return;
        }
        if (endedDirectories.contains(directory) || releasedKeys.contains(originalKey)) {
            garbageKeys.add(object.key());
            garbageBytes += object.size();
        } else {
            unknownCount++;
        }
    }

    /** Finds what the released backups had reused from writers whose directories were not listed. */
    private void examineReleasedKeys() {
        if (options.full()) {
            return;
        }
        // A manifest written by one node must not be able to cause the deletion of objects outside that node's prefix.
        Map<String, Set<String>> keysByDirectory = releasedKeys
                .streamKeys()
                .filter(key -> !protectedKeys.contains(key) && key.startsWith(prefix) && ObjectKeys.isValidKey(key))
                .flatMap(key -> MetadataCopies.isCopiedKind(key)
                        ? Stream.of(key, MetadataCopies.getCopyKey(key))
                        : Stream.of(key))
                .collect(Collectors.groupingBy(this::getDirectory, TreeMap::new, Collectors.toSet()));
        keysByDirectory.keySet().removeAll(protectedDirectories);
        keysByDirectory.keySet().removeAll(endedDirectories);
        List<Map.Entry<String, Set<String>>> largestFirst = new ArrayList<>(keysByDirectory.entrySet());
        largestFirst.sort(Comparator.comparingInt(entry -> -entry.getValue().size()));
        for (int index = 0; index < largestFirst.size(); index++) {
            Set<String> keys = largestFirst.get(index).getValue();
            garbageKeys.addAll(keys);
            unmeasuredCount += keys.size();
            if (index < MAX_MEASURED_DIRECTORY_COUNT) {
                measureObjects(largestFirst.get(index).getKey(), keys);
            }
        }
    }

    /** Lists about as many pages as the deletion of {@code keys} takes requests. */
    private void measureObjects(String directory, Set<String> keys) {
        store.list(directory)
                .limit(keys.size() + 999L)
                .filter(object -> keys.contains(object.key()))
                .forEach(object -> {
                    garbageBytes += object.size();
                    unmeasuredCount--;
                });
    }

    private String getDirectory(String key) {
        return key.substring(0, Math.max(prefix.length(), key.indexOf('/', prefix.length()) + 1));
    }

    private static Set<String> getDirectories(String prefix, Set<WriterId> writers) {
        return writers.stream().map(id -> prefix + id.value() + "/").collect(Collectors.toCollection(TreeSet::new));
    }
}
