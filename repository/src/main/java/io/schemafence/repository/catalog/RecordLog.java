package io.schemafence.repository.catalog;

import com.google.common.base.Strings;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Stores each catalog record as two objects, 100 records to a directory. A writer creates the primary and then the mirror,
 * and a reader prefers the mirror. So if either is lost, the other still keeps a second record out of that position.
 */
final class RecordLog {
    static final String PREFIX = ObjectKeys.CATALOG_PREFIX + "records/";
    static final String MIRROR_PREFIX = ObjectKeys.CATALOG_PREFIX + "mirrors/";

    private static final int MAX_READ_ATTEMPT_COUNT = 4;

    private final ObjectStore store;

    RecordLog(ObjectStore store) {
        this.store = store;
    }

    /** An intact object of a record. */
    record StoredRecord(CatalogRecord record, ByteString bytes, boolean isMirror) {}

    /**
     * Reads a record with one request, or with two if its mirror is absent or damaged.
     *
     * @throws CorruptObjectException if it has an object, but no intact one
     */
    Optional<StoredRecord> findStoredRecord(long position) {
        try {
            Optional<StoredRecord> mirror = readObject(getMirrorKey(position), position);
            if (mirror.isPresent()) {
                return mirror;
            }
        } catch (StoreException e) {
            if (!MetadataCopies.isDamage(e)) {
                throw e;
            }
            return Optional.of(readObject(getKey(position), position).orElseThrow(() -> e));
        }
        return readObject(getKey(position), position);
    }

    /** Like {@link #findStoredRecord}, but returns empty for a record that is corrupt in every read, and so not only in transit. */
    Optional<StoredRecord> findIntactRecord(long position) {
        for (int attempt = 1; ; attempt++) {
            try {
                return findStoredRecord(position);
            } catch (CorruptObjectException e) {
                if (attempt == MAX_READ_ATTEMPT_COUNT) {
                    return Optional.empty();
                }
            }
        }
    }

    /** Returns whether the store holds the record with {@code sha256} at {@code position}. Every log contains position 0. */
    boolean containsRecord(long position, String sha256) {
        return position == 0
                || findIntactRecord(position)
                        .filter(stored -> stored.record().sha256().equals(sha256))
                        .isPresent();
    }

    /** Like {@link #containsRecord}, but reads only the primary, and throws if that is damaged. */
    boolean hasPrimary(long position, String sha256) {
        return readObject(getKey(position), position)
                .filter(stored -> stored.record().sha256().equals(sha256))
                .isPresent();
    }

    /** Returns whether the store holds the newest record of {@code state}, whose hash covers all earlier ones. */
    boolean containsState(CatalogState state) {
        return containsRecord(state.position(), state.log().sha256());
    }

    /** Applies the records after {@code start} up to the first that is absent, corrupt or not in its hash chain. */
    CatalogState replayRecords(CatalogState start) {
        CatalogState state = start;
        while (true) {
            Optional<CatalogRecord> record = findIntactRecord(state.position() + 1)
                    .map(StoredRecord::record)
                    .filter(state.log()::isContinuedBy);
            if (record.isEmpty()) {
                return state;
            }
            try {
                state = state.applyRecord(record.get());
            } catch (CatalogRefusalException | NoSuchElementException e) {
                // Format 1 has no hashes, so its forks show only as records about unknown operations.
                if (record.get().previousSha256() != null) {
                    throw e;
                }
                return state;
            }
        }
    }

    /** Returns the highest position that has an object under {@code prefix}, or 0. It usually takes two listings. */
    long findLastPosition(String prefix) {
        for (String directory : store.listDirectories(prefix).stream()
                .sorted(Comparator.reverseOrder())
                .toList()) {
            OptionalLong position = store.list(prefix + directory + "/")
                    .map(object -> object.key().substring(prefix.length()))
                    .filter(name -> name.matches("([0-9]{10})/\\1[0-9]{2}\\.json"))
                    .mapToLong(name -> Long.parseLong(name.substring(11, 23)))
                    .max();
            if (position.isPresent()) {
                return position.getAsLong();
            }
        }
        return 0;
    }

    /** Compares both objects of a record, with the contract of {@link MetadataCopies#findRepairs}. */
    Optional<Map<String, byte[]>> findRepairs(long position) {
        return MetadataCopies.findRepairs(
                store,
                List.of(getMirrorKey(position), getKey(position)),
                bytes -> decodeObject(getKey(position), position, bytes));
    }

    static String getKey(long position) {
        return PREFIX + formatName(position);
    }

    static String getMirrorKey(long position) {
        return MIRROR_PREFIX + formatName(position);
    }

    static String formatPosition(long position) {
        return Strings.padStart(Long.toString(position), 12, '0');
    }

    private static String formatName(long position) {
        String digits = formatPosition(position);
        return digits.substring(0, 10) + "/" + digits + ".json";
    }

    private Optional<StoredRecord> readObject(String key, long position) {
        return store.find(key).map(bytes -> decodeObject(key, position, bytes));
    }

    @CanIgnoreReturnValue
    private static StoredRecord decodeObject(String key, long position, byte[] bytes) {
        CatalogRecord record = CatalogCodec.decodeRecord(key, bytes);
        if (record.header().position() != position) {
            throw new CorruptObjectException(
                    key, "it holds record " + record.header().position());
        }
        return new StoredRecord(record, ByteString.copyFrom(bytes), key.startsWith(MIRROR_PREFIX));
    }
}
