package io.schemafence.agent.source;

import com.google.common.collect.Lists;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.plugin.ExpectedContent;
import java.util.List;
import java.util.Optional;

/**
 * A pinned SSTable or memtable image.
 *
 * @param description the manifest entry, without its files
 * @param files sorted by name
 * @param expectedContent empty if the source does not know it, in which case the entry is not marked as validated
 */
public record SourceEntry(
        long handle, DataEntry description, List<SourceFile> files, Optional<ExpectedContent> expectedContent) {
    public SourceEntry(long handle, DataEntry description, List<SourceFile> files) {
        this(handle, description, files, Optional.empty());
    }

    public SourceEntry withExpectedContent(ExpectedContent content) {
        return new SourceEntry(handle, description, files, Optional.of(content));
    }

    public Fingerprint computeFingerprint() {
        return Fingerprint.combine(Lists.transform(files, SourceFile::fingerprint));
    }

    public long getSize() {
        return files.stream().mapToLong(SourceFile::size).sum();
    }
}
