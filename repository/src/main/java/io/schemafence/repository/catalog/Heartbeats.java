package io.schemafence.repository.catalog;

import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.StoredObject;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Shows which lease holders are alive. Heartbeats are outside the log, whose records are permanent.
 *
 * <p>An observer considers a sender dead when its version has not changed for some time on the observer's own clock.
 */
public final class Heartbeats {
    private static final String PREFIX = ObjectKeys.HEARTBEATS_PREFIX;
    private static final char VERSION_SEPARATOR = '.';

    private final ObjectStore store;
    private final Map<String, Set<String>> sentKeysBySender = new ConcurrentHashMap<>();

    public Heartbeats(ObjectStore store) {
        this.store = store;
    }

    /** Changes the version of {@code sender}, which must be a valid key segment. */
    public void sendHeartbeat(String sender) {
        Set<String> sentKeys = sentKeysBySender.computeIfAbsent(sender, unused -> ConcurrentHashMap.newKeySet());
        Supplier<String> keyFactory = () -> {
            String key = PREFIX + sender + VERSION_SEPARATOR + ObjectKeys.createToken();
            sentKeys.add(key);
            return key;
        };
        String currentKey = ObjectWrites.writeObject(store, keyFactory, ObjectContent.of(new byte[0]));
        List<String> obsoleteKeys =
                sentKeys.stream().filter(key -> !key.equals(currentKey)).toList();
        store.delete(obsoleteKeys);
        obsoleteKeys.forEach(sentKeys::remove);
    }

    /** Returns an opaque version for each sender, with one request. */
    public Map<String, String> readVersions() {
        return store.list(PREFIX)
                .map(StoredObject::key)
                .collect(Collectors.toMap(Heartbeats::parseSender, key -> key, String::concat, TreeMap::new));
    }

    /** Deletes the heartbeats of a sender that has stopped or is considered dead. */
    public void removeSender(String sender) {
        sentKeysBySender.remove(sender);
        store.delete(store.list(PREFIX)
                .map(StoredObject::key)
                .filter(key -> parseSender(key).equals(sender))
                .toList());
    }

    /** Returns the name in a manager's ID, which is the name, a hyphen and a token of one process. */
    public static String getManagerName(String managerId) {
        return managerId.substring(0, Math.max(0, managerId.lastIndexOf('-')));
    }

    private static String parseSender(String key) {
        return key.substring(PREFIX.length(), Math.max(PREFIX.length(), key.lastIndexOf(VERSION_SEPARATOR)));
    }
}
