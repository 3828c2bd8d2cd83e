package io.schemafence.repository.catalog;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** Occupies 1 MiB of the store, which is given up piece by piece so that a full store still accepts catalog records. */
public final class SpaceReserve {
    private static final String PREFIX = ObjectKeys.CATALOG_PREFIX + "reserve/";

    /** Empty and never deleted: it tells an exhausted reserve from one that never existed. */
    private static final String MARKER_KEY = PREFIX + "created";

    private static final int PIECE_COUNT = 4;
    private static final int PIECE_BYTES = 256 << 10;
    private static final int SMALL_PROBE_BYTES = 64 << 10;

    private final ObjectStore store;
    private volatile boolean hasReleasedPiece;

    public SpaceReserve(ObjectStore store) {
        this.store = store;
    }

    /** Writes the missing pieces. Their content is random, so that a compressing file system allocates them too. */
    public void fillReserve() {
        List<String> keys = listKeys();
        if (!keys.contains(MARKER_KEY)) {
            store.createIfAbsent(MARKER_KEY, new byte[0]);
        }
        for (long count = keys.stream().filter(key -> !key.equals(MARKER_KEY)).count(); count < PIECE_COUNT; count++) {
            writePiece(PIECE_BYTES);
        }
    }

    /**
     * Fills the reserve if this instance has deleted a piece, and throws {@link StoreException} if that does not fit. It stays
     * exhausted while a backup of {@code state} lacks its root manifest, since only then do readers look for such backups.
     */
    void refillAfterUse(CatalogState state) {
        if (hasReleasedPiece
                && (!isExhausted()
                        || StoredRoots.listRoots(store)
                                .findBackupsWithoutRoot(state)
                                .isEmpty())) {
            fillReserve();
            hasReleasedPiece = false;
        }
    }

    /** Returns whether the store accepts an object of {@code byteCount} bytes, which it deletes again. */
    public boolean hasFreeSpace(int byteCount) {
        return findWriteRefusal(byteCount).isEmpty();
    }

    /** Returns whether a file system lacks {@code byteCount} bytes. Unlike a quota or a bucket, it gains what is deleted at once. */
    public boolean isFileSystemFull(int byteCount) {
        return findWriteRefusal(byteCount)
                .filter(message -> message.contains("No space left on device"))
                .isPresent();
    }

    private void probeWithObject(int byteCount) {
        String key = createPieceKey();
        try {
            store.put(key, createRandomContent(byteCount));
        } catch (StoreException e) {
            if (!StoreException.isRetryable(e)) {
                throw e;
            }
            probeWithSmallObjects(byteCount);
        }
        store.delete(List.of(key));
    }

    /** A full MinIO answers a large PUT with IncompleteBody or a reset connection, and names the cause only for a small one. */
    private void probeWithSmallObjects(int byteCount) {
        List<String> keys = new ArrayList<>();
        try {
            for (int offset = 0; offset < byteCount; offset += SMALL_PROBE_BYTES) {
                keys.add(writePiece(SMALL_PROBE_BYTES));
            }
        } finally {
            store.delete(keys);
        }
    }

    private Optional<String> findWriteRefusal(int byteCount) {
        try {
            probeWithObject(byteCount);
            return Optional.empty();
        } catch (StoreException e) {
            if (e.getKind() != StoreErrorKind.FULL) {
                throw e;
            }
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** Returns whether the reserve once existed and has no piece left. */
    public boolean isExhausted() {
        return listKeys().equals(List.of(MARKER_KEY));
    }

    /** Like {@link ObjectStore#createIfAbsent}, but deletes pieces until the store has space or none is left. */
    boolean createIfAbsent(String key, byte[] content) {
        while (true) {
            try {
                return store.createIfAbsent(key, content);
            } catch (StoreException e) {
                if (e.getKind() != StoreErrorKind.FULL) {
                    throw e;
                }
                store.delete(List.of(listKeys().stream()
                        .filter(piece -> !piece.equals(MARKER_KEY))
                        .findFirst()
                        .orElseThrow(() -> e)));
                hasReleasedPiece = true;
            }
        }
    }

    @CanIgnoreReturnValue
    private String writePiece(int byteCount) {
        return ObjectWrites.writeObject(store, SpaceReserve::createPieceKey, createRandomContent(byteCount));
    }

    private static String createPieceKey() {
        return PREFIX + "piece-" + ObjectKeys.createToken();
    }

    private static ObjectContent createRandomContent(int byteCount) {
        byte[] content = new byte[byteCount];
        ThreadLocalRandom.current().nextBytes(content);
        return ObjectContent.of(content);
    }

    private List<String> listKeys() {
        return store.list(PREFIX).map(StoredObject::key).toList();
    }
}
