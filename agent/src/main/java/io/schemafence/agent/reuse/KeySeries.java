package io.schemafence.agent.reuse;

import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import java.util.concurrent.atomic.AtomicInteger;

/** Issues the keys of the log's packs or segments under one session. A random token ensures that no key is used again. Thread-safe. */
public final class KeySeries {
    /** A directory with this many packs, and this many segments with their copies, is listed with one request. */
    private static final int PACKS_PER_DIRECTORY = 900;

    private static final int SEGMENTS_PER_DIRECTORY = 45;

    private final String sessionPrefix;
    private final String name;
    private final int keysPerDirectory;
    private final AtomicInteger nextIndex = new AtomicInteger();

    private KeySeries(String sessionPrefix, String kind) {
        this.sessionPrefix = sessionPrefix;
        name = kind + "-" + ObjectKeys.createToken() + "-";
        keysPerDirectory = MetadataCopies.isCopiedKind(name) ? SEGMENTS_PER_DIRECTORY : PACKS_PER_DIRECTORY;
    }

    public static KeySeries forRuns(HostId hostId, SessionId sessionId, String kind) {
        return new KeySeries(ObjectKeys.getNodePrefix(hostId, sessionId), kind);
    }

    public String createKey() {
        int index = nextIndex.getAndIncrement();
        return sessionPrefix + "log-" + (index / keysPerDirectory) + "/" + name + (index % keysPerDirectory);
    }
}
