package io.schemafence.repository.manifest;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.ObjectSeries;
import io.schemafence.protocol.format.PackCopy;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A set of object keys that takes one bit for each pack or segment. Not thread-safe. */
public final class ReferencedObjects {
    private final Map<String, BitSet> numbersByPrefix = new HashMap<>();
    private final Set<String> otherKeys = new HashSet<>();

    /** Returns the packs and segments that {@code manifest} needs: neither its own key nor the keys that it reserves. */
    public static ReferencedObjects of(NodeManifest manifest) {
        ReferencedObjects objects = new ReferencedObjects();
        objects.addAll(manifest);
        manifest.getPackCopiesList().stream()
                .flatMap(copy -> NumberedKey.tryParse(copy.getKey()).stream())
                .forEach(key -> objects.getNumbers(key.prefix()).clear(key.number()));
        return objects;
    }

    public static ReferencedObjects ofKeys(Collection<String> keys) {
        ReferencedObjects objects = new ReferencedObjects();
        keys.forEach(objects::add);
        return objects;
    }

    /** Returns the sparse packs that {@code copy} replaces. */
    public static ReferencedObjects ofSources(PackCopy copy) {
        ReferencedObjects objects = new ReferencedObjects();
        objects.addSeries(copy.getSourcesList());
        return objects;
    }

    /** Adds the packs and segments that {@code manifest} references or reserves. */
    public void addAll(NodeManifest manifest) {
        addSeries(manifest.getObjectsList());
    }

    public void addSeries(List<ObjectSeries> seriesList) {
        for (ObjectSeries series : seriesList) {
            getNumbers(series.getKeyPrefix())
                    .or(BitSet.valueOf(series.getNumbers().toByteArray()));
        }
    }

    public void add(String key) {
        NumberedKey.tryParse(key).ifPresentOrElse(this::add, () -> otherKeys.add(key));
    }

    public void add(NumberedKey key) {
        getNumbers(key.prefix()).set(key.number());
    }

    public boolean contains(String key) {
        return NumberedKey.tryParse(key).map(this::contains).orElseGet(() -> otherKeys.contains(key));
    }

    public boolean contains(NumberedKey key) {
        BitSet numbers = numbersByPrefix.get(key.prefix());
        return numbers != null && numbers.get(key.number());
    }

    /** Returns the packs and segments that {@code manifest} needs and this set lacks. */
    public List<ObjectSeries> findMissing(NodeManifest manifest) {
        ReferencedObjects missing = of(manifest);
        missing.numbersByPrefix.forEach(
                (prefix, numbers) -> numbers.andNot(numbersByPrefix.getOrDefault(prefix, new BitSet())));
        missing.numbersByPrefix.values().removeIf(BitSet::isEmpty);
        return missing.toSeries();
    }

    public Stream<String> streamKeys() {
        return Stream.concat(otherKeys.stream(), streamNumberedKeys().map(NumberedKey::toString));
    }

    public Stream<NumberedKey> streamNumberedKeys() {
        return numbersByPrefix.entrySet().stream()
                .flatMap(series ->
                        series.getValue().stream().mapToObj(number -> new NumberedKey(series.getKey(), number)));
    }

    /** Returns the packs and segments in their stored form, sorted by prefix. */
    public List<ObjectSeries> toSeries() {
        return new TreeMap<>(numbersByPrefix)
                .entrySet().stream()
                        .map(series -> ObjectSeries.newBuilder()
                                .setKeyPrefix(series.getKey())
                                .setNumbers(
                                        ByteString.copyFrom(series.getValue().toByteArray()))
                                .build())
                        .toList();
    }

    private BitSet getNumbers(String prefix) {
        return numbersByPrefix.computeIfAbsent(prefix, unused -> new BitSet());
    }
}
