package io.schemafence.agent.upload;

import io.schemafence.agent.reuse.ReuseScope;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.store.ObjectKeys;
import java.util.concurrent.atomic.AtomicInteger;

/** Issues the keys of one attempt's packs or segments. A random prefix ensures that no key is used again. Thread-safe. */
public final class KeySeries {
    private final String prefix;
    private final AtomicInteger nextNumber = new AtomicInteger();

    public KeySeries(ReuseScope scope, String kind) {
        this(scope.hostId(), scope.writerId(), kind);
    }

    public KeySeries(HostId hostId, WriterId writerId, String kind) {
        prefix = ObjectKeys.createNodeKey(hostId, writerId, kind) + "-";
    }

    public String createKey() {
        return new NumberedKey(prefix, nextNumber.getAndIncrement()).toString();
    }
}
