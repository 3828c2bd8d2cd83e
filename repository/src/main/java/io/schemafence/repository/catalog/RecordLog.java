package io.schemafence.repository.catalog;

import com.google.protobuf.ByteString;
import io.schemafence.repository.store.CorruptObjectException;
import io.schemafence.repository.store.ObjectKeys;
import io.schemafence.repository.store.ObjectStore;
import io.schemafence.repository.store.StoreException;
import java.util.Optional;

/** Stores catalog records, 100 to a directory, so that the end of the log is checked with one short listing. */
final class RecordLog {
    private static final String PREFIX = ObjectKeys.CATALOG_PREFIX + "records/";

    private final ObjectStore store;

    RecordLog(ObjectStore store) {
        this.store = store;
    }

    /**
     * Returns false if another record already has the position. Fails if the previous record is gone: a writer's cached
     * state would otherwise let it confirm backups in an emptied or unmounted repository, where no reader finds them.
     */
    boolean createRecord(long position, ByteString bytes) {
        long previousPosition = position - 1;
        if (previousPosition > 0 && store.findSize(getKey(previousPosition)).isEmpty()) {
            throw new StoreException(
                    "Catalog record " + getKey(previousPosition) + " has disappeared. Mount or recover the repository,"
                            + " or restart the managers if it was emptied on purpose");
        }
        return store.createIfAbsent(getKey(position), bytes.toByteArray());
    }

    Optional<CatalogRecord> findRecord(long position) {
        String key = getKey(position);
        Optional<CatalogRecord> record = store.find(key).map(bytes -> CatalogCodec.decodeRecord(key, bytes));
        if (record.isPresent() && record.get().header().position() != position) {
            throw new CorruptObjectException(
                    key, "it holds record " + record.get().header().position());
        }
        return record;
    }

    CatalogRecord getRecord(long position) {
        return findRecord(position)
                .orElseThrow(
                        () -> new StoreException(
                                "Catalog record " + getKey(position)
                                        + " was deleted, and later records depend on it. Recover it from the bucket's versions or a copy"));
    }

    /** Fails if the log appeared to end at {@code position} only because the next record was deleted. */
    void checkNoGapAfter(long position) {
        String laterKey = getKey(position + 2);
        String directory = laterKey.substring(0, laterKey.lastIndexOf('/') + 1);
        if (store.list(directory)
                .anyMatch(object -> object.key().length() == laterKey.length()
                        && object.key().compareTo(laterKey) >= 0)) {
            getRecord(position + 1);
        }
    }

    static String getKey(long position) {
        String digits = formatPosition(position);
        return PREFIX + digits.substring(0, 10) + "/" + digits + ".json";
    }

    static String formatPosition(long position) {
        String digits = Long.toString(position);
        return "0".repeat(12 - digits.length()) + digits;
    }
}
