package io.schemafence.agent.source;

import com.google.common.collect.Lists;
import com.google.protobuf.Empty;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.EntryNames;
import io.schemafence.protocol.plugin.PinnedEntry;
import io.schemafence.protocol.plugin.PinnedMemtableImage;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PinnedSstable;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.protocol.plugin.SnapshotEntriesRequest;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A snapshot that the plugin holds in the node. */
public final class PluginSnapshot implements SnapshotSource {
    private static final Logger LOG = LoggerFactory.getLogger(PluginSnapshot.class);

    /** Cassandra opens an SSTable without these, and deletes some of them for a moment when it rewrites them. */
    private static final Set<String> OPTIONAL_COMPONENTS =
            Set.of("Summary.db", "Filter.db", "TOC.txt", "Digest.crc32", "CRC.db");

    private static final String SAI_COMPONENT_PREFIX = "SAI+";

    private final PluginClient plugin;
    private final AttemptId attemptId;
    private final PinnedSnapshot pinned;

    public PluginSnapshot(PluginClient plugin, AttemptId attemptId, PinnedSnapshot pinned) {
        this.plugin = plugin;
        this.attemptId = attemptId;
        this.pinned = pinned;
    }

    @Override
    public String getHandleScope() {
        return pinned.getInstanceId();
    }

    @Override
    public List<Long> listHandles() {
        return pinned.getHandlesList();
    }

    @Override
    public Set<TableId> listTableIds() {
        return new HashSet<>(Lists.transform(pinned.getTableIdsList(), TableId::fromBytes));
    }

    @Override
    public List<SourceEntry> describeEntries(List<Long> handles) throws IOException {
        List<SourceEntry> entries = new ArrayList<>();
        for (PinnedEntry entry : plugin.call(PluginMethods.DESCRIBE_ENTRIES, createRequest(handles))
                .getEntriesList()) {
            DataEntry.Builder description = DataEntry.newBuilder()
                    .setTableId(entry.getTableId())
                    .setFirstToken(entry.getFirstToken())
                    .setLastToken(entry.getLastToken())
                    .setHeader(entry.getHeader());
            SourceEntry source = switch (entry.getContentCase()) {
                case SSTABLE -> describeSstable(entry.getHandle(), description, entry.getSstable());
                case MEMTABLE_IMAGE -> describeImage(entry, description);
                case CONTENT_NOT_SET -> throw new IOException("the plugin described an entry of an unknown kind");
            };
            entries.add(entry.hasExpectedContent() ? source.withExpectedContent(entry.getExpectedContent()) : source);
        }
        return entries;
    }

    /** A failure is only logged: the pins end with the snapshot or its lease at the latest. */
    @Override
    public void releaseEntries(List<Long> handles) {
        try {
            plugin.call(PluginMethods.RELEASE_ENTRIES, createRequest(handles));
        } catch (PluginException e) {
            LOG.debug("Cannot release {} entries of attempt {}", handles.size(), attemptId, e);
        }
    }

    @Override
    public void discardImages() {
        plugin.call(PluginMethods.DISCARD_IMAGES, Empty.getDefaultInstance());
    }

    private SnapshotEntriesRequest createRequest(List<Long> handles) {
        return SnapshotEntriesRequest.newBuilder()
                .setAttemptId(attemptId.value())
                .addAllHandles(handles)
                .build();
    }

    private static SourceEntry describeSstable(long handle, DataEntry.Builder builder, PinnedSstable sstable)
            throws IOException {
        DataEntry description = builder.setKind(DataEntry.Kind.SSTABLE)
                .setName(sstable.getName())
                .setIndexName(sstable.getIndexName())
                .build();
        long nameHash = Fingerprint.hashName(description);
        Path directory = Path.of(sstable.getDirectory());
        List<SourceFile> files = new ArrayList<>();
        boolean saiIncomplete = false;
        for (String component : sstable.getComponentsList()) {
            try {
                files.add(SourceFile.readComponent(nameHash, directory.resolve(sstable.getName() + "-" + component)));
            } catch (NoSuchFileException e) {
                if (component.startsWith(SAI_COMPONENT_PREFIX)) {
                    saiIncomplete = true;
                } else if (!OPTIONAL_COMPONENTS.contains(component)) {
                    throw e;
                }
            }
        }
        if (saiIncomplete) {
            // An index is being dropped. A restore rebuilds the others from Data.db.
            files.removeIf(file -> file.name().startsWith(sstable.getName() + "-" + SAI_COMPONENT_PREFIX));
        }
        return new SourceEntry(handle, description, files);
    }

    private static SourceEntry describeImage(PinnedEntry entry, DataEntry.Builder builder) {
        PinnedMemtableImage image = entry.getMemtableImage();
        String name = EntryNames.createImageName(image.getSha256());
        DataEntry description =
                builder.setKind(DataEntry.Kind.MEMTABLE_IMAGE).setName(name).build();
        // With the CRC-32, no extent is reused that was stored without one.
        Fingerprint fingerprint = Fingerprint.compute(hasher -> hasher.putLong(Fingerprint.hashName(description))
                .putBytes(image.getSha256().toByteArray())
                .putInt(entry.getExpectedContent().getImageCrc32()));
        SourceFile file = new SourceFile(
                name + ".image",
                Path.of(image.getPath()),
                image.getOffset(),
                image.getLength(),
                fingerprint,
                Optional.empty());
        return new SourceEntry(entry.getHandle(), description, List.of(file));
    }
}
