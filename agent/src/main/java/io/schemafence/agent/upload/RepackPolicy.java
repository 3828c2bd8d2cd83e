package io.schemafence.agent.upload;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Decides which sparse packs and segments a backup stops referencing, so that cleanup can delete them later. */
final class RepackPolicy {
    /** Packs are repacked while their dead bytes exceed this fraction of the live bytes. */
    static final double MAX_WASTE_RATIO = 0.15;

    static final int MAX_SMALL_SEGMENTS = 6;
    static final long SMALL_SEGMENT_BYTES = 1 << 20;

    /** Less waste than this is not worth an upload. */
    static final long MIN_WASTE_BYTES = 256 << 10;

    private static final double MAX_LIVE_FRACTION = 0.8;

    private static final long MIN_PACK_BUDGET_BYTES = 64 << 20;
    private static final double PACK_BUDGET_RATIO = 0.003;
    private static final long SEGMENT_BUDGET_BYTES = 16 << 20;

    private RepackPolicy() {}

    /** {@code liveBytes} of the {@code size} bytes of {@code object} are still referenced. */
    record Occupancy<T>(T object, long size, long liveBytes) {
        double getLiveFraction() {
            return (double) liveBytes / size;
        }
    }

    /**
     * Selects the sparsest packs. One backup repacks at most 0.3% of the node's bytes, or 64 MiB if that is more.
     *
     * <p>Repacking stores a pack's live bytes twice for {@code retention}, and compaction may delete them sooner. So a
     * pack is selected only once keeping its dead bytes, throughout its age, has cost as much (journal/packs.md).
     */
    static <T> Set<T> selectPacks(List<Occupancy<T>> packs, Function<T, Duration> getAge, Duration retention) {
        long liveBytes = packs.stream().mapToLong(Occupancy::liveBytes).sum();
        long wasteBytes = packs.stream().mapToLong(Occupancy::size).sum() - liveBytes;
        long budgetBytes = Math.max(MIN_PACK_BUDGET_BYTES, (long) (PACK_BUDGET_RATIO * (double) liveBytes));
        long maxWasteBytes = Math.max(MIN_WASTE_BYTES, (long) (MAX_WASTE_RATIO * (double) liveBytes));
        Set<T> selected = new HashSet<>();
        for (Occupancy<T> pack : sortSparsest(packs, MAX_LIVE_FRACTION)) {
            if (wasteBytes <= maxWasteBytes || pack.liveBytes() > budgetBytes) {
                break;
            }
            double keepingCost = (double) (pack.size() - pack.liveBytes())
                    * getAge.apply(pack.object()).toMillis();
            if (keepingCost < (double) pack.liveBytes() * retention.toMillis()) {
                continue;
            }
            selected.add(pack.object());
            wasteBytes -= pack.size() - pack.liveBytes();
            budgetBytes -= pack.liveBytes();
        }
        return selected;
    }

    /**
     * Selects the segments that are less than half live and, once there are too many small ones, the smallest of those.
     * A segment joins a merge only if the merge grows it by half, so an entry is rewritten a logarithmic number of times.
     */
    static <T> Set<T> selectSegments(List<Occupancy<T>> segments) {
        Set<T> selected = new HashSet<>();
        long mergedBytes = 0;
        List<Occupancy<T>> smallSegments = segments.stream()
                .filter(segment -> segment.size() < SMALL_SEGMENT_BYTES)
                .sorted(Comparator.comparingLong(Occupancy::liveBytes))
                .toList();
        if (smallSegments.size() > MAX_SMALL_SEGMENTS) {
            for (Occupancy<T> segment : smallSegments) {
                if (smallSegments.size() - selected.size() < MAX_SMALL_SEGMENTS
                        && segment.liveBytes() > 2 * mergedBytes) {
                    break;
                }
                selected.add(segment.object());
                mergedBytes += segment.liveBytes();
            }
        }
        for (Occupancy<T> segment : sortSparsest(segments, 0.5)) {
            if (mergedBytes < SEGMENT_BUDGET_BYTES && selected.add(segment.object())) {
                mergedBytes += segment.liveBytes();
            }
        }
        return selected;
    }

    private static <T> List<Occupancy<T>> sortSparsest(List<Occupancy<T>> objects, double maxLiveFraction) {
        return objects.stream()
                .filter(object -> object.getLiveFraction() < maxLiveFraction)
                .sorted(Comparator.comparingDouble(Occupancy::getLiveFraction))
                .toList();
    }
}
