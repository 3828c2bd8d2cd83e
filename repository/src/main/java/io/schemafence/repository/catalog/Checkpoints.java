package io.schemafence.repository.catalog;

import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores copies of the catalog's state. They only save reads: any of them may be lost. */
final class Checkpoints {
    private static final Logger LOGGER = LoggerFactory.getLogger(Checkpoints.class);
    private static final String PREFIX = ObjectKeys.CATALOG_PREFIX + "checkpoints/";
    private static final int RETAINED_COUNT = 3;

    private final ObjectStore store;

    Checkpoints(ObjectStore store) {
        this.store = store;
    }

    /**
     * Returns the state in the newest checkpoint that is readable and belongs to {@code log}, or the empty state.
     *
     * @param foreignKeyConsumer receives each skipped checkpoint that is intact, but whose record the log lacks
     */
    CatalogState readNewest(RecordLog log, Consumer<String> foreignKeyConsumer) {
        for (String key : listNewestFirst()) {
            try {
                CatalogState state = CatalogCodec.decodeState(
                        key,
                        decompress(key, store.get(key)),
                        position -> log.findIntactRecord(position)
                                .map(RecordLog.StoredRecord::record)
                                .filter(record -> record.previousSha256() == null)
                                .map(CatalogRecord::sha256)
                                .orElse(""));
                if (log.containsState(state)) {
                    return state;
                }
                foreignKeyConsumer.accept(key);
            } catch (StoreException e) {
                if (!MetadataCopies.isDamage(e) && !(e instanceof NewerFormatException)) {
                    throw e;
                }
                LOGGER.warn("Skipping a catalog checkpoint: {}", e.getMessage());
            }
        }
        return CatalogState.EMPTY;
    }

    /**
     * Writes a checkpoint and deletes the oldest ones. A failure is only logged. The state comes from the store, because a
     * cached one could cover a gap in the log.
     */
    void writeCheckpoint() {
        try {
            CatalogLoader.LoadedCatalog stored = new CatalogLoader(store).loadCatalog(false);
            CatalogState state = stored.state();
            int version = state.log().minWriterVersion();
            if (stored.fault() == null
                    && version >= CatalogCodec.MIN_WRITTEN_VERSION
                    && version <= CatalogCodec.FORMAT_VERSION) {
                ObjectWrites.writeObject(
                        store,
                        () -> PREFIX + RecordLog.formatPosition(state.position()) + "-" + ObjectKeys.createToken()
                                + ".json.gz",
                        ObjectContent.of(compress(CatalogCodec.encodeState(state))));
                store.delete(listNewestFirst().stream().skip(RETAINED_COUNT).toList());
            }
        } catch (StoreException e) {
            LOGGER.warn("Cannot write a catalog checkpoint: {}", e.getMessage());
        }
    }

    private List<String> listNewestFirst() {
        return store.list(PREFIX)
                .map(StoredObject::key)
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    static byte[] compress(byte[] bytes) {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(compressed)) {
            output.write(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return compressed.toByteArray();
    }

    private static byte[] decompress(String key, byte[] bytes) {
        try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
            return input.readAllBytes();
        } catch (IOException e) {
            throw new CorruptObjectException(key, e.toString());
        }
    }
}
