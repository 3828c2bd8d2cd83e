package io.schemafence.agent.log;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.schemafence.agent.reuse.UsableObjects;
import io.schemafence.protocol.format.ObjectSeries;
import io.schemafence.protocol.log.SizedSeries;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ReferencedObjects;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Converts the packs and segments of a run. A day of log can have 150,000, so each takes a bit and a length, and no key. */
public final class RunObjects {
    private RunObjects() {}

    public static List<SizedSeries> encodeLengths(Map<String, Long> lengthsByKey) {
        SortedMap<String, SortedMap<Integer, Long>> lengthsByPrefix = new TreeMap<>();
        lengthsByKey.forEach((text, length) -> {
            NumberedKey key = NumberedKey.parse(text);
            lengthsByPrefix
                    .computeIfAbsent(key.prefix(), prefix -> new TreeMap<>())
                    .put(key.number(), length);
        });
        return lengthsByPrefix.entrySet().stream()
                .map(series -> encodeSeries(series.getKey(), series.getValue()))
                .toList();
    }

    public static Map<String, Long> decodeLengths(List<SizedSeries> objects) {
        Map<String, Long> lengthsByKey = new HashMap<>();
        streamLengths(objects)
                .forEach(object -> lengthsByKey.put(object.getKey().toString(), object.getValue()));
        return lengthsByKey;
    }

    public static boolean areUsable(List<SizedSeries> objects, UsableObjects usable) {
        return usable.findUnusable(ReferencedObjects.ofSeries(Lists.transform(objects, SizedSeries::getKeys)))
                .isEmpty();
    }

    public static Stream<Map.Entry<NumberedKey, Long>> streamLengths(List<SizedSeries> objects) {
        return objects.stream()
                .flatMap(
                        series -> Streams.zip(listKeys(series).stream(), series.getLengthsList().stream(), Map::entry));
    }

    private static SizedSeries encodeSeries(String prefix, SortedMap<Integer, Long> lengthsByNumber) {
        BitSet numbers = new BitSet();
        lengthsByNumber.keySet().forEach(numbers::set);
        return SizedSeries.newBuilder()
                .setKeys(ObjectSeries.newBuilder()
                        .setKeyPrefix(prefix)
                        .setNumbers(ByteString.copyFrom(numbers.toByteArray())))
                .addAllLengths(lengthsByNumber.values())
                .build();
    }

    private static List<NumberedKey> listKeys(SizedSeries series) {
        String prefix = series.getKeys().getKeyPrefix();
        return BitSet.valueOf(series.getKeys().getNumbers().asReadOnlyByteBuffer()).stream()
                .mapToObj(number -> new NumberedKey(prefix, number))
                .toList();
    }
}
