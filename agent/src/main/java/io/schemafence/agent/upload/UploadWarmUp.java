package io.schemafence.agent.upload;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.reuse.ReuseScope;
import io.schemafence.agent.reuse.SavedObjects;
import io.schemafence.agent.source.Fingerprint;
import io.schemafence.agent.source.SnapshotSource;
import io.schemafence.agent.source.SourceEntry;
import io.schemafence.agent.source.SourceFile;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.store.MemoryObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Uploads generated SSTables to a store in memory, so that the first backup after an agent's start does not wait for
 * classes to load and compile (journal/first-backup.md).
 */
public final class UploadWarmUp {
    /** A first upload and an incremental one. */
    private static final int RUN_COUNT = 2;

    private static final int NEW_ENTRIES_PER_RUN = 500;
    private static final int DATA_BYTES = 8 << 10;
    private static final int METADATA_BYTES = 600;
    private static final String NAME = "pa-1-big";
    private static final List<String> COMPONENTS =
            List.of("Data.db", "Digest.crc32", "Filter.db", "Index.db", "Statistics.db", "Summary.db");

    private UploadWarmUp() {}

    /** Uses the buffers of {@code realUploader}. {@code directory} is created, and deleted afterwards. */
    public static void runWarmUp(Uploader realUploader, Path directory, Executor executor)
            throws IOException, InterruptedException {
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        try {
            writeComponents(directory);
            MemoryObjectStore store = new MemoryObjectStore();
            Uploader uploader = realUploader.withStore(store, directory, executor);
            HostId hostId = new HostId(UUID.randomUUID());
            List<BlobReference> baseManifests = List.of();
            for (int run = 1; run <= RUN_COUNT; run++) {
                ReuseScope scope = new ReuseScope(
                        hostId, BackupId.generate(), baseManifests, List.of(), Set.of(), Duration.ZERO, false);
                UploadResult result = uploader.uploadSnapshot(
                        scope,
                        uploader.loadReuseIndex(scope, SavedObjects.NONE),
                        new GeneratedSnapshot(directory, run * NEW_ENTRIES_PER_RUN),
                        BaseEntries.NONE,
                        new Throttle(),
                        new UploadCounters());
                baseManifests = List.of(NodeManifests.write(
                        store,
                        result.toManifest().toBuilder()
                                .setHostId(hostId.toBytes())
                                .setBackupId(scope.writerId().value())
                                .setAttemptId(AttemptId.generate().value())
                                .build()));
            }
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static void writeComponents(Path directory) throws IOException {
        byte[] data = new byte[DATA_BYTES];
        new SplittableRandom(1).nextBytes(data);
        for (String component : COMPONENTS) {
            Files.write(resolveComponent(directory, component), new byte[METADATA_BYTES]);
        }
        Files.write(resolveComponent(directory, "Data.db"), data);
        Files.writeString(
                resolveComponent(directory, "Digest.crc32"),
                Long.toString(Hashing.crc32().hashBytes(data).padToLong()));
    }

    private static Path resolveComponent(Path directory, String component) {
        return directory.resolve(NAME + "-" + component);
    }

    /** Has one table for each handle. All of them hold the same files. */
    private record GeneratedSnapshot(Path directory, int entryCount) implements SnapshotSource {
        @Override
        public String getHandleScope() {
            return "warm-up";
        }

        @Override
        public List<Long> listHandles() {
            return LongStream.range(0, entryCount).boxed().toList();
        }

        @Override
        public Set<TableId> listTableIds() {
            return listHandles().stream().map(GeneratedSnapshot::getTableId).collect(Collectors.toSet());
        }

        @Override
        public List<SourceEntry> describeEntries(List<Long> handles) throws IOException {
            List<SourceEntry> entries = new ArrayList<>();
            for (long handle : handles) {
                DataEntry description = DataEntry.newBuilder()
                        .setKind(DataEntry.Kind.SSTABLE)
                        .setTableId(getTableId(handle).toBytes())
                        .setName(NAME)
                        .build();
                List<SourceFile> files = new ArrayList<>();
                for (String component : COMPONENTS) {
                    files.add(SourceFile.readComponent(
                            Fingerprint.hashName(description), resolveComponent(directory, component)));
                }
                entries.add(new SourceEntry(handle, description, files));
            }
            return entries;
        }

        @Override
        public void releaseEntries(List<Long> handles) {
            // Nothing is pinned.
        }

        private static TableId getTableId(long handle) {
            return new TableId(new UUID(0, handle));
        }
    }
}
