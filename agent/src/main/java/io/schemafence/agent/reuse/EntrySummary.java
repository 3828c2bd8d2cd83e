package io.schemafence.agent.reuse;

import com.google.common.collect.Lists;
import io.schemafence.agent.source.Fingerprint;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.repository.manifest.DataEntries;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.pack.Extents;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What change detection keeps in memory of a stored entry. A {@link Segment} holds it in about 70 bytes, and 16 for each pack. */
public record EntrySummary(
        Fingerprint fingerprint,
        long nameHash,
        TableHeader tableHeader,
        long size,
        int fileCount,
        boolean validated,
        List<PackUsage> packs,
        Optional<TableBase> base) {

    /** An extent's share of the pack index, which is not waste. */
    private static final int INDEX_BYTES_PER_EXTENT = 60;

    /** The entry has {@code byteCount} stored bytes in a pack, all before {@code endOffset}. */
    public record PackUsage(String packPrefix, int packNumber, int byteCount, int endOffset) {
        public NumberedKey getPack() {
            return new NumberedKey(packPrefix, packNumber);
        }

        /** Such a pack is never sparse: it is needed or not as a whole. */
        public boolean fillsPack() {
            return endOffset == Extents.MAX_LENGTH && byteCount == Extents.MAX_LENGTH + INDEX_BYTES_PER_EXTENT;
        }

        public PackUsage merge(PackUsage other) {
            return new PackUsage(
                    packPrefix, packNumber, byteCount + other.byteCount, Math.max(endOffset, other.endOffset));
        }
    }

    public static EntrySummary of(DataEntry entry) {
        Map<String, PackUsage> packs = new HashMap<>();
        for (Extent extent : DataEntries.listExtents(entry)) {
            BlobReference blob = extent.getBlob();
            PackUsage previous = packs.get(blob.getKey());
            NumberedKey pack =
                    previous == null ? NumberedKey.parse(blob.getKey()).intern() : previous.getPack();
            packs.merge(
                    blob.getKey(),
                    new PackUsage(pack.prefix(), pack.number(), (int) blob.getLength() + INDEX_BYTES_PER_EXTENT, (int)
                            Extents.getEndOffset(blob)),
                    PackUsage::merge);
        }
        return new EntrySummary(
                Fingerprint.combine(
                        Lists.transform(entry.getFilesList(), file -> Fingerprint.fromBytes(file.getFingerprint()))),
                Fingerprint.hashName(entry),
                TableHeader.of(entry),
                DataEntries.getSize(entry),
                entry.getFilesCount(),
                entry.getValidated(),
                List.copyOf(packs.values()),
                entry.hasBase() ? Optional.of(entry.getBase()) : Optional.empty());
    }
}
