package io.schemafence.agent.upload;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Retries every write, after a first attempt that leaves a listed object of zeros. Rejects a key that is written twice. */
public final class FirstAttemptLosingStore extends ForwardingObjectStore {
    private final Set<String> writtenKeys = ConcurrentHashMap.newKeySet();

    public FirstAttemptLosingStore(ObjectStore delegate) {
        super(delegate);
    }

    @Override
    public void put(String key, ObjectContent content) {
        assertThat(writtenKeys.add(key)).as("first write of %s", key).isTrue();
        super.put(key, content);
    }

    @Override
    public String retryWrite(Supplier<String> attempt) {
        String lostKey = attempt.get();
        getDelegate().put(lostKey, new byte[get(lostKey).length]);
        delete(List.of(MetadataCopies.getCopyKey(lostKey)));
        return attempt.get();
    }
}
