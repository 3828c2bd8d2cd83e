package io.schemafence.agent.audit;

import com.google.common.collect.EvictingQueue;
import com.google.common.primitives.Ints;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ObjectListing;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.MetadataCopies;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiConsumer;

/**
 * What acknowledged writes and later observations have shown of this node's packs and segments. It makes no request, and
 * an operation on a set of keys costs one step for each series. Thread-safe.
 *
 * <p>A rollback of the store removes the objects that were written during one interval. An object is <em>verified</em>
 * once it has been observed after the write of a <em>witness</em>: an object whose write began after its own had ended. A
 * later rollback that removes the object also removes that witness, so one request checks all verified objects.
 */
final class ObjectInventory {
    /** That of all writes of earlier processes. Their order is unknown, so none of them is a witness of another. */
    static final long EARLIER_PROCESS_SEQUENCE = 0;

    /** Passes cover a key for this many passes after its last reference, which spans hourly backups. A series is forgotten as long after its last use. */
    private static final int MAX_UNUSED_PASS_COUNT = 6;

    private final Map<String, SeriesState> seriesByPrefix = new HashMap<>();
    private final Map<String, Long> witnessSequences = new HashMap<>();
    private ReferencedObjects latestReferences = new ReferencedObjects();
    private ReferencedObjects recentReferences = new ReferencedObjects();
    private final Queue<ReferencedObjects> earlierReferences = EvictingQueue.create(MAX_UNUSED_PASS_COUNT);
    private ReferencedObjects passReferences = new ReferencedObjects();
    private ReferencedObjects findings = new ReferencedObjects();
    private long sequence = EARLIER_PROCESS_SEQUENCE;
    private long invalidationCount;
    private long passNumber;

    /**
     * The state before a request.
     *
     * @param witnesses the sequence at which the write of each witness began
     */
    record Observation(long sequence, long invalidationCount, Map<String, Long> witnesses) {
        long getWitnessSequence() {
            return witnesses.isEmpty() ? 0 : Collections.max(witnesses.values());
        }
    }

    synchronized long advanceSequence() {
        return ++sequence;
    }

    synchronized void recordWrite(String key, long size) {
        String originalKey = MetadataCopies.getOriginalKey(key);
        NumberedKey.tryParse(originalKey).ifPresent(numbered -> {
            SeriesState series = getSeries(
                    key.equals(originalKey) ? numbered.prefix() : MetadataCopies.getCopyKey(numbered.prefix()));
            series.recordWrite(numbered.number(), Ints.saturatedCast(size), advanceSequence());
        });
    }

    /** The write of {@code key} began at {@code startSequence}, and has been acknowledged. */
    synchronized void addWitness(String key, long startSequence) {
        witnessSequences.put(key, startSequence);
    }

    synchronized Observation beginObservation() {
        return new Observation(sequence, invalidationCount, Map.copyOf(witnessSequences));
    }

    /** Records that the witnesses of {@code observation} exist, so that the newest of them suffices. */
    synchronized void confirmWitnesses(Observation observation) {
        observation.witnesses().forEach((key, startSequence) -> {
            if (startSequence < observation.getWitnessSequence() && isCurrent(observation)) {
                witnessSequences.remove(key);
            }
        });
    }

    /** Returns whether no invalidation has followed the start of {@code observation}. */
    synchronized boolean isCurrent(Observation observation) {
        return observation.invalidationCount() == invalidationCount;
    }

    /** Requires a new observation of every object, because the store has lost one. */
    synchronized void invalidateObjects() {
        invalidationCount++;
        witnessSequences.clear();
        seriesByPrefix.values().forEach(series -> {
            series.known.clear();
            series.verified.clear();
        });
    }

    /** Records the state of each of {@code keys}. A loss among the latest references invalidates all objects. */
    synchronized void recordListing(Observation observation, ReferencedObjects keys, ObjectListing listing) {
        long witnessSequence = observation.getWitnessSequence();
        boolean hasNewLoss = false;
        for (String prefix : keys.listPrefixes()) {
            for (String stored : listStoredPrefixes(prefix)) {
                SeriesState series = getSeries(stored);
                listing.findFirstWriteTime(prefix).ifPresent(series::recordWriteTime);
                for (int number : keys.copyNumbers(prefix).stream().toArray()) {
                    NumberedKey key = new NumberedKey(prefix, number);
                    int size = stored.equals(prefix) ? listing.getSize(key) : listing.getCopySize(key);
                    boolean isLost = !series.isSufficient(number, size);
                    long writeSequence = series.getWriteSequence(number);
                    if (writeSequence > observation.sequence() || !(isLost || isCurrent(observation))) {
                        continue;
                    }
                    if (isLost && !series.lost.get(number)) {
                        hasNewLoss |= series.known.get(number) && latestReferences.contains(key);
                        if (stored.equals(prefix)) {
                            addFinding(key);
                        }
                    }
                    series.recordSize(number, size);
                    if (writeSequence < witnessSequence && isCurrent(observation)) {
                        series.verified.set(number);
                    }
                }
            }
        }
        if (hasNewLoss) {
            invalidateObjects();
        }
    }

    /** Counts {@code key} as lost while it has fewer than {@code length} bytes. */
    synchronized void expectLength(NumberedKey key, long length) {
        for (String stored : listStoredPrefixes(key.prefix())) {
            if (getSeries(stored).expectSize(key.number(), Ints.saturatedCast(length)) && stored.equals(key.prefix())) {
                addFinding(key);
            }
        }
    }

    synchronized ReferencedObjects selectUnknown(ReferencedObjects keys) {
        return selectKeys(keys, (numbers, series) -> numbers.andNot(series.known));
    }

    synchronized ReferencedObjects selectUnverified(ReferencedObjects keys) {
        return selectKeys(keys, (numbers, series) -> numbers.andNot(series.verified));
    }

    /** Returns the known, unverified objects whose writes, and those of their copies, ended before {@code sequence}. */
    synchronized ReferencedObjects selectUnverifiedWrites(long sequence) {
        ReferencedObjects selected = new ReferencedObjects();
        for (String prefix : List.copyOf(seriesByPrefix.keySet())) {
            SeriesState series = Objects.requireNonNull(seriesByPrefix.get(prefix));
            BitSet numbers = (BitSet) series.known.clone();
            numbers.andNot(series.verified);
            numbers.andNot(series.lost);
            if (prefix.equals(MetadataCopies.getOriginalKey(prefix))) {
                numbers.stream()
                        .filter(number -> listStoredPrefixes(prefix).stream()
                                .mapToLong(stored -> getSeries(stored).getWriteSequence(number))
                                .allMatch(written -> written > 0 && written < sequence))
                        .forEach(number -> selected.add(new NumberedKey(prefix, number)));
            }
        }
        return selected;
    }

    /** Returns those of {@code keys} of which the object or its copy is lost. */
    synchronized ReferencedObjects selectIncomplete(ReferencedObjects keys) {
        return selectKeys(keys, (numbers, series) -> numbers.and(series.lost));
    }

    /** Returns those of {@code keys} that are lost, with their copies too if {@code requiresLostCopy}. */
    synchronized ReferencedObjects selectLost(ReferencedObjects keys, boolean requiresLostCopy) {
        ReferencedObjects selected = new ReferencedObjects();
        for (String prefix : keys.listPrefixes()) {
            BitSet numbers = keys.copyNumbers(prefix);
            (requiresLostCopy ? listStoredPrefixes(prefix) : List.of(prefix))
                    .forEach(stored -> numbers.and(getSeries(stored).lost));
            selected.addNumbers(prefix, numbers);
        }
        return selected;
    }

    /** Returns 0 unless the object is known to exist with all its bytes. */
    synchronized int getSize(NumberedKey key) {
        return getSeries(key.prefix()).getSize(key.number());
    }

    /** Returns like {@link #getSize}, but 0 if this process wrote the object, and so knows its true size. */
    synchronized int getUnconfirmedSize(NumberedKey key) {
        return getSeries(key.prefix()).getWriteSequence(key.number()) == 0 ? getSize(key) : 0;
    }

    /** Returns the size that the object or its copy must have, if that exists with a smaller one, and otherwise 0. */
    synchronized int getTruncatedLength(NumberedKey key) {
        return listStoredPrefixes(key.prefix()).stream()
                .mapToInt(stored -> getSeries(stored).getTruncatedLength(key.number()))
                .max()
                .orElseThrow();
    }

    synchronized long sumSizes(String keyPrefix) {
        return seriesByPrefix.entrySet().stream()
                .filter(series -> series.getKey().startsWith(keyPrefix))
                .mapToLong(series -> series.getValue().sumSizes())
                .sum();
    }

    synchronized Duration computeAge(NumberedKey key, Instant now) {
        Instant firstWriteTime = getSeries(key.prefix()).getFirstWriteTime();
        return firstWriteTime.equals(Instant.MAX)
                ? Duration.ZERO
                : Duration.between(firstWriteTime, now).abs();
    }

    /** Includes {@code keys} in the next pass, and makes the loss of one a finding. */
    synchronized void addReferences(ReferencedObjects keys) {
        latestReferences = keys;
        recentReferences.addAll(keys);
    }

    /** Returns the keys of a pass: the latest and the recent references. Any other verified object must be listed before its next use. */
    synchronized ReferencedObjects beginPass() {
        passNumber++;
        earlierReferences.add(recentReferences);
        recentReferences = new ReferencedObjects();
        passReferences = ReferencedObjects.unite(earlierReferences);
        passReferences.addAll(latestReferences);
        seriesByPrefix.values().removeIf(series -> passNumber - series.lastUsePassNumber > MAX_UNUSED_PASS_COUNT);
        seriesByPrefix.forEach((stored, series) ->
                series.expireObjects(passReferences.copyNumbers(MetadataCopies.getOriginalKey(stored))));
        return passReferences;
    }

    synchronized ReferencedObjects listFindings() {
        return ReferencedObjects.unite(List.of(findings));
    }

    synchronized void removeFindings(ReferencedObjects reported) {
        findings = findings.subtract(reported);
    }

    private void addFinding(NumberedKey key) {
        if (recentReferences.contains(key) || passReferences.contains(key)) {
            findings.add(key);
        }
    }

    /** Returns the keys whose numbers {@code filter} retains for the object or for its copy. */
    private ReferencedObjects selectKeys(ReferencedObjects keys, BiConsumer<BitSet, SeriesState> filter) {
        ReferencedObjects selected = new ReferencedObjects();
        for (String prefix : keys.listPrefixes()) {
            for (String stored : listStoredPrefixes(prefix)) {
                BitSet numbers = keys.copyNumbers(prefix);
                filter.accept(numbers, getSeries(stored));
                selected.addNumbers(prefix, numbers);
            }
        }
        return selected;
    }

    /** The copies of a series of segments form a series of their own. */
    private static List<String> listStoredPrefixes(String prefix) {
        return MetadataCopies.isCopiedKind(prefix)
                ? List.of(prefix, MetadataCopies.getCopyKey(prefix))
                : List.of(prefix);
    }

    private SeriesState getSeries(String prefix) {
        SeriesState series = seriesByPrefix.computeIfAbsent(prefix, unused -> new SeriesState());
        series.lastUsePassNumber = passNumber;
        return series;
    }
}
