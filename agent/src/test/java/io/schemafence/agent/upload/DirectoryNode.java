package io.schemafence.agent.upload;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.schemafence.agent.source.Fingerprint;
import io.schemafence.agent.source.SnapshotSource;
import io.schemafence.agent.source.SourceEntry;
import io.schemafence.agent.source.SourceFile;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.ExpectedContent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/** Generated SSTables in a directory. A released entry may not be described again, as with the plugin. */
final class DirectoryNode {
    /** What the node reports about each entry. */
    Optional<ExpectedContent> expectedContent = Optional.empty();

    private final Path directory;
    private final Random random;
    private final Map<String, Long> handlesByName = new TreeMap<>();
    private long nextHandle;

    DirectoryNode(Path directory, long seed) {
        this.directory = directory;
        this.random = new Random(seed);
    }

    /** Writes an SSTable, replacing any of that name. */
    void writeSstable(String name, int dataBytes) throws IOException {
        byte[] data = new byte[dataBytes];
        random.nextBytes(data);
        CRC32 crc = new CRC32();
        crc.update(data);
        writeComponent(name, "Data.db", data);
        writeComponent(name, "Digest.crc32", Long.toString(crc.getValue()).getBytes(StandardCharsets.US_ASCII));
        writeComponent(name, "Rows.db", new byte[0]);
        rewriteStatistics(name);
    }

    /** Keeps the size, and is compressible. */
    void rewriteStatistics(String name) throws IOException {
        writeComponent(
                name,
                "Statistics.db",
                ByteBuffer.allocate(4096).putLong(random.nextLong()).array());
    }

    void writeComponent(String name, String component, byte[] content) throws IOException {
        Path file =
                Files.write(Files.createDirectories(directory.resolve(name)).resolve(name + "-" + component), content);
        // The test writes faster than the file system's clock ticks.
        Files.setLastModifiedTime(file, FileTime.fromMillis(nextHandle));
        handlesByName.put(name, nextHandle++);
    }

    void removeSstable(String name) {
        handlesByName.remove(name);
    }

    List<String> listNames() {
        return List.copyOf(handlesByName.keySet());
    }

    /** Returns the SHA-256 of each live file by name. */
    Map<String, HashCode> hashFiles() throws IOException {
        Map<String, HashCode> hashes = new TreeMap<>();
        for (String name : listNames()) {
            for (Path file : listFiles(name)) {
                hashes.put(
                        file.getFileName().toString(),
                        MoreFiles.asByteSource(file).hash(Hashing.sha256()));
            }
        }
        return hashes;
    }

    Snapshot createSnapshot() {
        return new Snapshot();
    }

    static TableId getTableId(String name) {
        return new TableId(new UUID(0, Math.floorMod(name.hashCode(), 7)));
    }

    private List<Path> listFiles(String name) throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve(name))) {
            return files.sorted().toList();
        }
    }

    final class Snapshot implements SnapshotSource {
        final Map<Long, String> pinnedNames = new ConcurrentHashMap<>();
        final AtomicInteger describedCount = new AtomicInteger();
        private final List<Long> handles = List.copyOf(handlesByName.values());
        private Callable<?> afterDescription = () -> null;

        Snapshot() {
            handlesByName.forEach((name, handle) -> pinnedNames.put(handle, name));
        }

        /** Runs {@code action} once, between the first description and the reads. */
        void runAfterDescription(Callable<?> action) {
            afterDescription = action;
        }

        @Override
        public String getHandleScope() {
            return directory.toString();
        }

        @Override
        public List<Long> listHandles() {
            return handles;
        }

        @Override
        public Set<TableId> listTableIds() {
            return handlesByName.keySet().stream()
                    .map(DirectoryNode::getTableId)
                    .collect(Collectors.toSet());
        }

        @Override
        public List<SourceEntry> describeEntries(List<Long> requested) throws IOException {
            List<SourceEntry> entries = new ArrayList<>();
            for (long handle : requested) {
                String name = requireNonNull(pinnedNames.get(handle), "the entry was released");
                DataEntry description = DataEntry.newBuilder()
                        .setTableId(getTableId(name).toBytes())
                        .setKind(name.startsWith("memtable") ? DataEntry.Kind.MEMTABLE_IMAGE : DataEntry.Kind.SSTABLE)
                        .setName(name)
                        .build();
                List<SourceFile> files = new ArrayList<>();
                for (Path file : listFiles(name)) {
                    files.add(SourceFile.readComponent(Fingerprint.hashName(description), file));
                }
                entries.add(new SourceEntry(handle, description, files, expectedContent));
            }
            if (describedCount.getAndAdd(requested.size()) == 0) {
                try {
                    afterDescription.call();
                } catch (Exception e) {
                    throw new IOException(e);
                }
            }
            return entries;
        }

        @Override
        public void releaseEntries(List<Long> released) {
            released.forEach(pinnedNames::remove);
        }
    }
}
