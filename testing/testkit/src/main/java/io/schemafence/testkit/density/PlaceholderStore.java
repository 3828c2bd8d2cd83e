package io.schemafence.testkit.density;

import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.time.Instant;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** Adds objects without content to a store. Each takes one bit, and can only be listed and deleted. */
final class PlaceholderStore extends ForwardingObjectStore {
    private final NavigableMap<String, BitSet> numbersByPrefix = new ConcurrentSkipListMap<>();

    PlaceholderStore(ObjectStore delegate) {
        super(delegate);
    }

    void addPlaceholders(String keyPrefix, int count) {
        numbersByPrefix.computeIfAbsent(keyPrefix, prefix -> new BitSet(count)).set(0, count);
    }

    long countPlaceholders() {
        return numbersByPrefix.values().stream().mapToLong(BitSet::cardinality).sum();
    }

    @Override
    public Stream<StoredObject> list(String prefix) {
        return Stream.concat(
                super.list(prefix),
                numbersByPrefix.subMap(prefix, prefix + Character.MAX_VALUE).entrySet().stream()
                        .flatMap(series -> series.getValue().stream()
                                .mapToObj(number -> new StoredObject(
                                        series.getKey() + number, NodeManifestGenerator.PACK_SIZE, Instant.EPOCH))));
    }

    @Override
    public void delete(Collection<String> keys) {
        for (String key : keys) {
            NumberedKey numbered = NumberedKey.tryParse(key).orElse(new NumberedKey(key, 0));
            BitSet numbers = numbersByPrefix.get(numbered.prefix());
            if (numbers == null) {
                super.delete(List.of(key));
            } else {
                numbers.clear(numbered.number());
            }
        }
    }
}
