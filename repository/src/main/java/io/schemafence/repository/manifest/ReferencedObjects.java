package io.schemafence.repository.manifest;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.ObjectSeries;
import io.schemafence.protocol.format.PackCopy;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A set of object keys that takes one bit for each pack or segment. Several threads may read it while none changes it. */
public final class ReferencedObjects {
    private static final BitSet NO_NUMBERS = new BitSet(0);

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
        return ofSeries(copy.getSourcesList());
    }

    public static ReferencedObjects ofSeries(List<ObjectSeries> seriesList) {
        ReferencedObjects objects = new ReferencedObjects();
        objects.addSeries(seriesList);
        return objects;
    }

    /** Returns a new set of the keys of all {@code sets}. */
    public static ReferencedObjects unite(Iterable<ReferencedObjects> sets) {
        ReferencedObjects objects = new ReferencedObjects();
        sets.forEach(objects::addAll);
        return objects;
    }

    public void addAll(ReferencedObjects other) {
        other.numbersByPrefix.forEach(this::addNumbers);
        otherKeys.addAll(other.otherKeys);
    }

    public void addNumbers(String prefix, BitSet numbers) {
        if (!numbers.isEmpty()) {
            getNumbers(prefix).or(numbers);
        }
    }

    /** Returns a new set of the packs and segments that {@code other} lacks. */
    public ReferencedObjects subtract(ReferencedObjects other) {
        return combineNumbers(other, BitSet::andNot);
    }

    /** Returns a new set of the packs and segments that {@code other} has too. */
    public ReferencedObjects intersect(ReferencedObjects other) {
        return combineNumbers(other, BitSet::and);
    }

    /** Returns a new set of the packs and segments whose series' prefix passes {@code filter}. */
    public ReferencedObjects filterSeries(Predicate<String> filter) {
        ReferencedObjects result = new ReferencedObjects();
        Maps.filterKeys(numbersByPrefix, filter::test).forEach(result::addNumbers);
        return result;
    }

    public boolean isEmpty() {
        return otherKeys.isEmpty() && numbersByPrefix.values().stream().allMatch(BitSet::isEmpty);
    }

    public long countNumberedKeys() {
        return numbersByPrefix.values().stream().mapToLong(BitSet::cardinality).sum();
    }

    /** Returns the prefixes of the series, some of which may have no key. */
    public Set<String> listPrefixes() {
        return Collections.unmodifiableSet(numbersByPrefix.keySet());
    }

    public BitSet copyNumbers(String prefix) {
        // BitSet.clone can modify its receiver.
        BitSet copy = new BitSet(0);
        copy.or(numbersByPrefix.getOrDefault(prefix, NO_NUMBERS));
        return copy;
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
        return of(manifest).subtract(this).toSeries();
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

    private ReferencedObjects combineNumbers(ReferencedObjects other, BiConsumer<BitSet, BitSet> operation) {
        ReferencedObjects result = new ReferencedObjects();
        for (String prefix : numbersByPrefix.keySet()) {
            BitSet numbers = copyNumbers(prefix);
            operation.accept(numbers, other.numbersByPrefix.getOrDefault(prefix, NO_NUMBERS));
            if (!numbers.isEmpty()) {
                result.numbersByPrefix.put(prefix, numbers);
            }
        }
        return result;
    }

    private BitSet getNumbers(String prefix) {
        return numbersByPrefix.computeIfAbsent(prefix, unused -> new BitSet());
    }
}
