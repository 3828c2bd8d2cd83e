package io.schemafence.agent.restore.plan;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.SstableComponents;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * An SSTable or memtable image of a source node.
 *
 * @param ownedRanges the tokens that the source node replicated. Its rows outside them are stale: the tombstones that
 *     delete them went to other nodes
 */
public record ReplicaEntry(HostId hostId, DataEntry entry, ImmutableRangeSet<Long> ownedRanges) {
    /** Returns the tokens from the first partition to the last. */
    ImmutableRangeSet<Long> getBounds() {
        return ImmutableRangeSet.of(
                Range.openClosed(Math.max(entry.getFirstToken(), Long.MIN_VALUE + 1) - 1, entry.getLastToken()));
    }

    ImmutableRangeSet<Long> getValidRanges() {
        return ownedRanges.intersection(getBounds());
    }

    boolean isMemtableImage() {
        return entry.getKind() == DataEntry.Kind.MEMTABLE_IMAGE;
    }

    long getSize() {
        return selectFiles(SstableComponents.FOR_COPY).values().stream()
                .mapToLong(StoredFile::getSize)
                .sum();
    }

    /** Returns the files of the given components, by component. No text of the manifest becomes a key. */
    Map<String, StoredFile> selectFiles(Set<String> components) {
        if (isMemtableImage()) {
            return Map.of(SstableComponents.DATA, Iterables.getOnlyElement(entry.getFilesList()));
        }
        String prefix = entry.getName() + "-";
        Map<String, StoredFile> files = new HashMap<>();
        for (StoredFile file : entry.getFilesList()) {
            if (!file.getName().startsWith(prefix)) {
                throw new IllegalArgumentException("The manifest lists '" + file.getName()
                        + "' as a file of the SSTable '" + entry.getName() + "'");
            }
            files.put(file.getName().substring(prefix.length()), file);
        }
        files.keySet().retainAll(components);
        return files;
    }
}
