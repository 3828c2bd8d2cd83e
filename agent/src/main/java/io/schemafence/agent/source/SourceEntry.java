package io.schemafence.agent.source;

import com.google.common.collect.Lists;
import io.schemafence.protocol.format.DataEntry;
import java.util.List;

/**
 * A pinned SSTable or memtable image.
 *
 * @param description the manifest entry, without its files
 * @param files sorted by name
 */
public record SourceEntry(long handle, DataEntry description, List<SourceFile> files) {
    public Fingerprint computeFingerprint() {
        return Fingerprint.combine(Lists.transform(files, SourceFile::fingerprint));
    }

    public long getSize() {
        return files.stream().mapToLong(SourceFile::size).sum();
    }
}
