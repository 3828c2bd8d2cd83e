package io.schemafence.agent.reuse;

import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.store.ObjectKeys;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/** Issues the keys of one writer's packs or segments. A random token ensures that no key is used again. Thread-safe. */
public final class KeySeries {
    /** A directory with this many packs, segments and copies of segments is listed with one request. */
    private static final int RUN_KEYS_PER_DIRECTORY = 300;

    private final IntFunction<NumberedKey> keyFactory;
    private final AtomicInteger nextIndex = new AtomicInteger();

    private KeySeries(IntFunction<NumberedKey> keyFactory) {
        this.keyFactory = keyFactory;
    }

    /** Returns a series that continues in a new directory before one is too large, so that a cut lists its runs concurrently. */
    public static KeySeries forRuns(HostId hostId, SessionId sessionId, String kind) {
        String name = createName(kind);
        return new KeySeries(index -> new NumberedKey(
                ObjectKeys.getNodePrefix(hostId, sessionId) + "log-" + (index / RUN_KEYS_PER_DIRECTORY) + "/" + name,
                index % RUN_KEYS_PER_DIRECTORY));
    }

    public String createKey() {
        return keyFactory.apply(nextIndex.getAndIncrement()).toString();
    }

    private static String createName(String kind) {
        return kind + "-" + ObjectKeys.createToken() + "-";
    }
}
