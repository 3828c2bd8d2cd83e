package io.schemafence.repository.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.CatalogFixture;
import io.schemafence.repository.encryption.EncryptingObjectStore;
import io.schemafence.repository.encryption.Keysets;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.manifest.SegmentWriter;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.MeteredObjectStore;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pack has one referenced extent, and unreferenced bytes after it. */
class TruncatedTrailerTest {
    private static final int BLOCK_SIZE = 16 * 1024;
    private static final int BLOCK_OVERHEAD = 45;
    private static final HostId HOST = CatalogFixture.HOSTS.get(0);
    private static final TableId TABLE = new TableId(new UUID(1, 1));

    private final BackupId backupId = new CatalogFixture().startBackup(TableSelection.ALL);
    private final String packKey = ObjectKeys.createNodeKey(HOST, backupId, "pack") + "-0";
    private final ObjectStore rawStore = new MemoryObjectStore();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void backupAndVerificationReportUnreadablePacksAndNoIntactOnes(boolean isEncrypted) {
        ObjectStore store = isEncrypted ? createEncryptingStore("keyset.json") : rawStore;
        for (int neededLength :
                List.of(1, BLOCK_SIZE - 192, BLOCK_SIZE - 1, BLOCK_SIZE, BLOCK_SIZE + 1, 2 * BLOCK_SIZE)) {
            for (int trailerLength : List.of(0, 1, 36, 191, 192, 193, BLOCK_SIZE, BLOCK_SIZE + 1)) {
                checkTruncations(store, neededLength, trailerLength);
            }
        }
    }

    @Test
    void intactPackIsReadOnlyIfItsLastBlockIsNeeded() {
        ObjectStore encrypted = createEncryptingStore("keyset.json");
        assertThat(countReads(encrypted, BLOCK_SIZE + 1)).isEqualTo(1);
        assertThat(countReads(encrypted, BLOCK_SIZE)).isZero();
        assertThat(countReads(rawStore, BLOCK_SIZE + 1)).isZero();
    }

    @Test
    void packOfAnUnknownKeyIsNotReported() {
        writePack(createEncryptingStore("first.json"), 100, 192);
        ObjectStore store = createEncryptingStore("second.json");
        assertThat(findNeededLengths(store, 100)).isEmpty();
    }

    private void checkTruncations(ObjectStore store, int neededLength, int trailerLength) {
        NodeManifest manifest = writePack(store, neededLength, trailerLength);
        byte[] intact = rawStore.get(packKey);

        for (int removedCount :
                List.of(0, 1, BLOCK_OVERHEAD, BLOCK_OVERHEAD + 1, 100, trailerLength, trailerLength + 1)) {
            rawStore.put(packKey, Arrays.copyOf(intact, Math.max(0, intact.length - removedCount)));
            String description =
                    "needed %d, trailer %d, removed %d".formatted(neededLength, trailerLength, removedCount);
            boolean isReadable = isReadable(store, neededLength);
            Map<String, Long> reported = findNeededLengths(store, neededLength);
            List<String> confirmed = LostObjects.findLostKeys(store, List.copyOf(reported.keySet()), reported);
            Findings findings = new Findings();
            new NodeVerifier(store, HOST, findings, Runnable::run)
                    .verifyManifest("manifest", manifest, new VerifyOptions(false, 100, Optional.empty()));

            if (removedCount == 0) {
                assertThat(isReadable).as(description).isTrue();
                assertThat(reported).as(description).isEmpty();
                assertThat(findings.listDamagedObjects()).as(description).isEmpty();
            } else if (isReadable) {
                assertThat(confirmed).as(description).isEmpty();
            } else {
                // A pack without one byte of plaintext is reported as missing, without a length.
                if (store.findSize(packKey).orElseThrow() > 0) {
                    assertThat(confirmed).as(description).containsExactly(packKey);
                }
                assertThat(findings.listDamagedObjects())
                        .as(description)
                        .singleElement()
                        .satisfies(object -> assertThat(object.tableIds()).containsExactly(TABLE));
            }
        }
    }

    private boolean isReadable(ObjectStore store, int length) {
        try {
            return store.readRange(packKey, 0, length).length == length;
        } catch (CorruptObjectException e) {
            return false;
        }
    }

    private long countReads(ObjectStore store, int neededLength) {
        writePack(store, neededLength, 192);
        MeteredObjectStore metered = new MeteredObjectStore(store);
        assertThat(LastBlockChecker.findTruncatedPacks(
                        metered, pack -> neededLength + 192, streamEndOffsets(neededLength)))
                .isEmpty();
        return metered.getRequestCount();
    }

    /** Reports the pack as an agent does that has listed it. */
    private Map<String, Long> findNeededLengths(ObjectStore store, long neededLength) {
        long size = store.findSize(packKey).orElseThrow();
        if (size < neededLength) {
            return Map.of(packKey, neededLength);
        }
        return LastBlockChecker.findTruncatedPacks(store, pack -> (int) size, streamEndOffsets(neededLength))
                        .isEmpty()
                ? Map.of()
                : Map.of(packKey, size);
    }

    private Stream<Map.Entry<NumberedKey, Long>> streamEndOffsets(long neededLength) {
        return Stream.of(Map.entry(NumberedKey.parse(packKey), neededLength));
    }

    @CanIgnoreReturnValue
    private NodeManifest writePack(ObjectStore store, int neededLength, int trailerLength) {
        store.put(packKey, new byte[neededLength + trailerLength]);
        DataEntry.Builder entry = DataEntry.newBuilder().setTableId(TABLE.toBytes());
        entry.addFilesBuilder()
                .setSize(neededLength)
                .addExtentsBuilder()
                .setBlob(Blobs.createReference(packKey, 0, new byte[neededLength]));
        SegmentWriter writer = new SegmentWriter();
        writer.addEntry(entry.build());
        SegmentWriter.EncodedSegment segment =
                writer.encode(ObjectKeys.createNodeKey(HOST, backupId, "segment") + "-0");
        BlobReference index = segment.index();
        store.put(index.getKey(), segment.bytes().toByteArray());
        NodeManifest.Builder manifest = NodeManifest.newBuilder()
                .setHostId(HOST.toBytes())
                .addAllObjects(ReferencedObjects.ofKeys(List.of(packKey, index.getKey()))
                        .toSeries());
        manifest.addSegmentsBuilder().setIndex(index);
        return manifest.build();
    }

    private ObjectStore createEncryptingStore(String keyFileName) {
        Path keyFile = directory.resolve(keyFileName);
        Keysets.createKeyFile(keyFile);
        return new EncryptingObjectStore(rawStore, keyFile);
    }
}
