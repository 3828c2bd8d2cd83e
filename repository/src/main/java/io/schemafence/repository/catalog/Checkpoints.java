package io.schemafence.repository.catalog;

import io.schemafence.repository.store.CorruptObjectException;
import io.schemafence.repository.store.ObjectKeys;
import io.schemafence.repository.store.ObjectNotFoundException;
import io.schemafence.repository.store.ObjectStore;
import io.schemafence.repository.store.StoreException;
import io.schemafence.repository.store.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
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

    /** Returns the state in the newest readable checkpoint, or the empty state. */
    CatalogState readNewest(RecordLog log) {
        for (String key : listNewestFirst()) {
            try {
                return CatalogCodec.decodeState(key, decompress(key, store.get(key)), log::getRecord);
            } catch (ObjectNotFoundException | CorruptObjectException e) {
                LOGGER.warn("Skipping a catalog checkpoint: {}", e.getMessage());
            }
        }
        return CatalogState.EMPTY;
    }

    /** Writes a checkpoint and deletes the oldest ones. A failure is only logged. */
    void write(CatalogState state) {
        String key = PREFIX + RecordLog.formatPosition(state.position()) + "-" + ObjectKeys.createToken() + ".json.gz";
        try {
            store.put(key, compress(CatalogCodec.encodeState(state)));
            store.delete(listNewestFirst().stream().skip(RETAINED_COUNT).toList());
        } catch (StoreException e) {
            LOGGER.warn("Cannot write the catalog checkpoint at position {}: {}", state.position(), e.getMessage());
        }
    }

    private List<String> listNewestFirst() {
        return store.list(PREFIX)
                .map(StoredObject::key)
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    private static byte[] compress(byte[] bytes) {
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
