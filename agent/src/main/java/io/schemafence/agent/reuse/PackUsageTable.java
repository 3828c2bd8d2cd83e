package io.schemafence.agent.reuse;

import io.schemafence.agent.reuse.EntrySummary.PackUsage;
import java.util.ArrayList;
import java.util.List;

/** The pack usages of the entries of one segment, at 16 bytes each. Immutable. */
final class PackUsageTable {
    /** The usages of entry {@code n} are those from {@code firstUsages[n]} to before {@code firstUsages[n + 1]}. */
    private final int[] firstUsages;

    private final String[] prefixes;
    private final int[] numbers;
    private final int[] byteCounts;
    private final int[] endOffsets;

    PackUsageTable(List<EntrySummary> entries) {
        firstUsages = new int[entries.size() + 1];
        List<PackUsage> usages = new ArrayList<>();
        for (int entry = 0; entry < entries.size(); entry++) {
            usages.addAll(entries.get(entry).packs());
            firstUsages[entry + 1] = usages.size();
        }
        prefixes = usages.stream().map(PackUsage::packPrefix).toArray(String[]::new);
        numbers = usages.stream().mapToInt(PackUsage::packNumber).toArray();
        byteCounts = usages.stream().mapToInt(PackUsage::byteCount).toArray();
        endOffsets = usages.stream().mapToInt(PackUsage::endOffset).toArray();
    }

    List<PackUsage> listUsages(int entry) {
        List<PackUsage> usages = new ArrayList<>(firstUsages[entry + 1] - firstUsages[entry]);
        for (int usage = firstUsages[entry]; usage < firstUsages[entry + 1]; usage++) {
            usages.add(new PackUsage(prefixes[usage], numbers[usage], byteCounts[usage], endOffsets[usage]));
        }
        return usages;
    }
}
